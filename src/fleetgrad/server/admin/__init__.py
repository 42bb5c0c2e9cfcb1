"""Administration and monitoring: the API, its server, metrics and the dashboard."""
