"""Status, metrics and the dashboard's data."""
