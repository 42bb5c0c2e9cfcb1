"""A replicated coordinator for Byzantine-resilient federated policy gradient."""

__version__ = "0.9.0"
