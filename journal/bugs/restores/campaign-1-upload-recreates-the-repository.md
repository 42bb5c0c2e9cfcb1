# campaign-1: an upload recreates a directory repository that vanishes during it

Found by the [operator campaign](../../decisions/operator-campaign.md), in one run of seed 3, whose fault renames the repository. The path then held an empty `log/000000/000`, so the directory could not be moved back. Nothing was lost: the upload failed, and the state was `unreachable`.

**Cause.** `DirectoryStore.create_object` checked the root by creating a temporary file there, and then created the key's directories with their parents.

**Fix.** It creates them one at a time, without parents.

**Test.** tests/repository/test_directory_root.py, which failed without the fix.
