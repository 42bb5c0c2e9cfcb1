# Contradictions between the documents of 0.8.0

A model reviewer listed 20. The rule was to keep the stronger statement. Where the product cannot, the README's "Known issues" has a row.

| | Subject | Resolution |
|---|---|---|
| 1 | Pruned rounds were only in the repository | Nothing is pruned by default (listed-1). Undetectably old disks remain: recorded-14, followup-3 |
| 2 | Silence instead of a refusal | Every reply still names the latest version. Answering unauthenticated or replayed datagrams would make a gateway an amplifier, and a lost refusal looks the same |
| 3 | `STALE` for an applied submission | It is `EXPIRED`, and protocol.md says so (listed-3) |
| 4 | A false base version | No replica can know on which weights a device computed. Such a device is one of the fifth |
| 5, 6 | The margin, and 600 s links | Bugs of the learner and the rounds, with their own records |
| 7 | `pause_rule` | The promise and `fleetgrad check` now have the code's 1.5 times the bound |
| 8 | The byte budget | recorded-18a and listed-16 |
| 9 | "Each device checks a policy before acting" | False for a device without a model, which has nothing to check it with. The README now says which devices do |
| 10 | The control group trains | True for building controllers. An `Actor` has no episode of the policy there. rollout.md says both |
| 11 | Who may change the membership | The role may remove a replica, and only `add` needs the cluster directory. I first trusted membership.md, and a tester showed that it was wrong |
| 12 | Snapshots and leases | lease-5 and clients-2 |
| 13 | Lower key generations | recorded-15. keys.md has the condition |
| 14 | A fifth could raise the overruling alert | attack-7 and calibration-2, with their own records |
| 15 | 3 s or 4 s for a failover | 4 s only on starved cores, which promises.md now says. The first version after a restart is recorded-31 |
| 16 | `change_requested` and clocks | The condition is now among the assumptions of promises.md |
| 17 | Firmware 0.4.0 always acts | It has no permission at all. The changelog's table has the exception |
| 18 | Downgrades | Possible until every replica is upgraded, which deployment.md now says |
| 19 | "Only the gradient leaves the device" | controller.md names the report too |
| 20 | Winter event load | The README's range now starts at 43% |
