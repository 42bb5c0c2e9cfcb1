"""Support for the soak benchmark."""
