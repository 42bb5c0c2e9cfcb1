"""Tasks whose simulator is wrong. Most lack an effect that no declared range expresses."""
