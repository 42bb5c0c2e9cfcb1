# Testers' leads

A lead is a suspicion that no script has shown. The source is the area of the model tester who raised it, or the ID of a recorded bug.

| Source | Lead | Result |
|---|---|---|
| `operator` | A restore draws a new rollout key | Fixed for new receipts. Those of 0.6.0 are [admin-9](admin-9-old-receipt-redraws-groups.md) |
| `operator` | Times are out of order after a restore | Not reproduced in the audits of 2 restored clusters |
| `operator` | A large rollback | Not run. It is scale-2 |
| `operator` | Queued submissions | Not run. It is record-4 |
| `operator` | Outdated settings are named `inactive_block` | Confirmed: [admin-4](admin-4-outdated-settings-named-inactive-block.md) |
| `reports` | `area_unit`, `--label`, accents, an unnamed column, a recount after a restart, and the ageing of faults | Fixed, by one live run each |
| `reports` | A spreadsheet rounds device names | Confirmed: [admin-6](admin-6-misread-names-and-labels.md) |
| `reports` | The alert rule omits `dropped_first_contact` | The rule has it. Read, not run |
| recorded-23 | The code check misses changes | Worse than was known: [admin-2](admin-2-penalty-hides-changed-reward.md). Its two small changes were not rerun |
| recorded-32 | The fleet of 0.4.0 crashes in an upgrade | Not reproduced in 2 further upgrades |
| `admin` | A restored cluster reports `unstopped_count` 0 | Confirmed: [admin-10](admin-10-restore-hides-unstopped.md) |
| `admin` | The gateway records a fetch that it then refuses as `ADDRESS_UNVALIDATED` or `CATCHING_UP`, so a device can count as having a rollback that it was never sent | Confirmed: [admin-12](admin-12-refused-fetch-is-recorded.md) |
| `admin` | An honest fleet of 60 had a separability of 0.70 to 0.80 after a rollback, and the alert's limit is 0.72 | Open. Neither the alert's whole period nor a full-size fleet was run |
| `admin` | One `cartpole` run stopped training after a rollback, while every replica and the fleet ran 0.4.0 | Open. Not pursued |
| `admin` | An automatic rollback with a restore, `cluster move`, and five replicas | Not tried |
| `pilot` | A positive copy of a share may hide an unseen exclusion with equal labels from a later restore | Open. Read, not run |
