"""A replicated coordinator for Byzantine-resilient federated policy gradient."""
