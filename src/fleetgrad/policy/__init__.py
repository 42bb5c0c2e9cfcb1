"""The policy network, its block basis and the coefficient codecs."""
