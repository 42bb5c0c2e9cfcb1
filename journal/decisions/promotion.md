# A promotion is two versions, and devices hold the first beside the newest

Every version reached all acting buildings at once. Devices must be able to stay on a version that has proved itself, without going back in version, while training continues.

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| The log | A `Promotion` with the stable weights, and a `Resumption` with the newest ones. Storage, verification and export see ordinary versions | One rollback, which discards the training since the promoted version and stops every device for a download. A version outside the chain: storage and the learner's anchors take a gap for a restore |
| What a device fetches | The newest version as before, and the stable one by name | Serving the stable version as the latest. It would work for old firmware, but the stable group could not train, and `latest_version` would break |
| A smaller canary | A new promotion of the same weights. Devices get an empty update | Changing only the share, which takes a device from the newest version to a lower one |
| During the download | The previous policy. A former canary runs its fallback | Always the fallback, which moves the whole fleet's load at each promotion. Always the previous policy, which keeps a bad candidate acting for up to an hour |
| A rollback | It replaces the stable policy only if its source is earlier | Always: an automatic rollback would promote a recent, unproved version. Never: `training rollback` would leave the fleet on a version that it rejects |
| The counts | Each request states the version that the device holds | Inferring from the release, which the C client shares with the Python agent |

A crash between the two entries leaves `State.candidate_version` set. No round is valid until the learner has committed the resumption, and a restore continues the candidate too.

An independent test found that comparing version numbers was wrong, because a promotion's own number is later than its weights. A rollback to the previous stable version
then left the fleet on the rejected one. Promotions and operators' rollbacks now name the version that first had the weights.

## Limits

- The C client cannot hold a policy, because that needs a second 1.8 MB of coefficients.
- A partial download of the stable version is not saved, so a restart repeats it.
- `fleetgrad check` sees what devices are told and which weights they download, but not their actions.
- The promoted version can be one of the learner's anchors for a few steps. It then stands for the older version whose weights it has. The effect on learning was not measured.
