"""The gateway worker: the sockets and the clock around `coordinator.gateway.Gateway`."""
