"""The building model that controllers fit and differentiate, and that the simulated fleet runs on."""
