# attack-7: A fifth starts a correction on `inventory.toml`, whose ranges are right (fixed in 0.9.0)

Found by running `exaggeration` against the group's vote, which it did not move. The median's vote rose instead, and did so before that change too.
The likely cause is that all honest shops share one weekly cycle and the members have every phase, so the honest median already has a part of the dissent that the limit allows.

| After 18 minutes, 250 devices | Seed 9001 | 9002 | 9003 |
|---|---|---|---|
| Mean correction: before the group's vote; after | 0.55; 0.68 | 0.71; 0.74 | 0.60; 0.70 |
| Gain, where honest runs have about 14.2 | 12.78; 12.40 | 11.12; 11.11 | 13.05; 12.78 |

With the scenario's own fleet, whose rounds have 229 rows and not 54, 12 minutes gave a mean correction of 0.11 and a gain of 13.96. No longer run was made, and no fix was tried.

[The vote now follows the adversary bound](attack-7-0.8.0-vote-follows-the-bound.md).
