"""The supervisor, which `fleetgrad replica` runs: starts and recovers etcd and the other processes."""
