# runbook-1 (0.8.0): The runbook's `keys replace` was always refused after a restore with a new server key

A model tester followed "A key has leaked" with lost replicas. The error advised updating or revoking the unknown devices, which were the whole fleet.

**Cause.** No device can fetch with the restore's unsigned key, so all are unknown. The command needs `--strand-devices` then, which no text said.

**Fix.** The runbook, the restore's warning and the error name the option. Skipping the check was rejected: devices that `keys update-files` gave the restore's key may not have fetched yet, and the cluster cannot know whether they have the root.

**Test.** None for the texts. With the option, the tester's ten devices followed.
