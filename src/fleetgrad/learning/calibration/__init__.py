"""The fleet's rows calibrate the distribution of the simulator's members."""
