"""The matrix, figures and plots of `fleetgrad bench attacks`."""
