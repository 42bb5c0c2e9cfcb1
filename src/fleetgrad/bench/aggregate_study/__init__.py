"""The synthetic round and the reference filter of the aggregate benchmark."""
