"""Configuration schemas and the readers of users' files."""
