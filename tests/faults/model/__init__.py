"""The real I/O-free core on a modelled network and log, under seeded fault schedules."""
