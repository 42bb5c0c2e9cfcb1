"""The fleetgrad command."""
