# review-3: nothing verified the server key

**Found by** the model reviewer of the code.

**How it showed.** One flipped bit gave a restore with another public key, or provisioning files with a wrong one, with exit code 0.

**Cause.** Only the key's length was checked.

**Fix.** A digest of the private key is in `replica.toml` and in the archive's table `cluster_record`, which backups and survivors' files therefore carry.
A replica with another key does not start etcd, and its status says why. For files of earlier releases, replicas compare keys (with a 0.6.0 peer through its
admin API), provisioning and backups ask every replica, and a restore compares with `endpoints.json`. A backup of 0.6.0 with neither that file nor a receipt cannot be checked.

**Test.** `tests/cluster/test_damaged_server_key.py`. The reviewer's script passes. An upgraded replica with a damaged key also waited beside two real 0.6.0 peers.

**Rejected or failed.** Comparing public keys misses the five bits that X25519 ignores, on which the metrics token depends. The first version derived the receipts' prefix
from the damaged key under `--replace-server-key`, so no receipt applied; a model tester found that, and the record now holds the public key too.

**Cost.** A replica with a damaged key does not vote until an operator copies the file. Provisioning and backups wait for every replica's answer or timeout.
