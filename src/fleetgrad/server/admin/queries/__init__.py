"""Read-only queries of the archive."""
