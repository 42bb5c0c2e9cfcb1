"""Control tasks: the building model and the Gymnasium adapter."""
