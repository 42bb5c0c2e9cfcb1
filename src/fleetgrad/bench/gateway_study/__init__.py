"""The log and the devices of `bench gateway`."""
