"""The processes of one replica."""
