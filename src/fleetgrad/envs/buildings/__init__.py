"""Cooling control for a fleet of buildings under time-of-use prices and demand-response events."""
