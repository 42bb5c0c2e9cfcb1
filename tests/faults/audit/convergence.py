"""What each device must reach, unaided, once the faults have ended."""


def describe_divergence(device, status, known_hosts, hosts, start_time):
    """Return what the device has yet to do, or None. A C device's `status` lacks its hosts."""
    if not status:
        return "has not started"
    if set(hosts).isdisjoint(status.get("hosts", known_hosts)):
        return None  # "After a change" in docs/membership.md: it stays cut off
    if device["is_revoked"]:
        return "acts although it is revoked" if status["is_acting"] else None
    if status["served_time"] < start_time:
        return f"is not served: {status}"
    if status["is_acting"] != status["may_act"]:
        return f"does not follow may_act={status['may_act']}"
    if unknown_hosts := set(hosts) - set(status.get("hosts", hosts)):
        return f"has not learned the hosts {sorted(unknown_hosts)}"
    return None


def list_unconverged_devices(devices, statuses, known_hosts, hosts, start_time):
    """`devices` is the output of `agents list`, and `hosts` are those of the active replicas."""
    return [
        f"{name} {divergence}"
        for name, device in ((device["name"], device) for device in devices)
        if (
            divergence := describe_divergence(
                device, statuses.get(name), known_hosts[name], hosts, start_time
            )
        )
    ]
