"""The learner: closes rounds and commits them while its replica is elected."""
