"""The device table: one row per device, and the counts of the devices that may still act.

    gateway worker --contact_ring--> table <--pages--> the other replicas' tables
                                       ^
                              log -----+

`leases` states the invariant. See journal/decisions/acknowledged-stops.md.
"""
