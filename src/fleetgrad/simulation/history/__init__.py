"""Recording what clients send and receive, and checking the record against the promises."""
