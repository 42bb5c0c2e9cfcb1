# skew-1: The correction of a slow clock hid devices whose reports were missing

Found by a model tester. One replica's clock was 100 hours slow. Five devices got a permission from another replica, which crashed before a collection. After a rollback and
`rollout set 0`, `unstopped_count` and `rolled_back_count` were 8 on every replica, and 0 once the clock was corrected.

**Cause.** A log entry has the time of the replica that wrote it, and dates the end of a report gap. Leases expire by the earliest clock, which cancels a slow clock's error only until its correction.
[skew-3](skew-3-corrected-clock-expires-reports.md) has the same cause.

**Fix.** `ClockHistory` keeps each observed clock running on the monotonic clock for a lease and 60 s, and leases expire by the earliest of those. By then, every lease that the slow clock dated has ended.
Collectors save and exchange these samples with their remaining durations, so a restart or an outdated disk does not lose them, and an exchange does not prolong them. A clock that is ahead is never the earliest.

An entry from a clock that was ahead prolonged a gap by the whole error. A collector now dates an entry no later than the time at which it first reads it.

**Rejected by reading.** Dating an entry no earlier than its predecessors: a slow leader dates those too, one entry from a clock that is ahead would date all later ones, and skew-3 would remain.

**Test.** tests/server/test_corrected_clocks.py: 25 of its 27 cases failed before. The other two check that a peer's clock that is ahead prolongs nothing.
The tester's script gives 8 and 8 on every replica after the correction (2 of 2 runs).

**Cost.** For 96 hours of operation after a clock steps forward by N hours, every replica also counts the leases that expired in the last N hours. A suspended machine looks like such a step.
The reports' file and the peers' response have new optional fields.

**Limits, by reading.** A collector must have observed the slow clock, which each does every 30 s, and one copy of that sample must survive.
If all clocks are equally slow and are corrected while all replicas are down, the step cannot be told from an outage, as in [tally-4](tally-4-clock-ahead-hides-devices.md).
While an entry's date is in the future, each restart of a collector counts that gap's silent devices for another lease. A replica whose own clock is ahead counts leases for longer by that error.
