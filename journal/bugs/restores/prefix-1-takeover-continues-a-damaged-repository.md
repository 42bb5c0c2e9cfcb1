# prefix-1: A takeover from a backup continues a damaged repository, and does not say so

Found by a model tester, in 2 of 2 runs. An object before the backup's head was damaged. The takeover exited with 0, and the next takeover from the URL failed at that object, and advised only `--fork`.

**Cause.** The takeover read only the objects after the backup's head.

**Fix.** `verify_log_prefix` reads what a restore from the URL needs: the latest intact snapshot, and the objects from there to the backup's head. That also applies to the successor of a repository that the operator named.
On a failure, the takeover proceeds, names the object, and asks for `repository init`. Until then, a takeover from the same backup has every confirmed change, and the error of a takeover from the URL says so.

Two options were rejected. A refusal leaves only a fork, which does not fence the old cluster. A snapshot after the damage exists only for whole partitions, and so does not cover recent objects.

The new test showed a second cause: `find_object` returned a damaged object directly before the one with the index, so the backup's takeover failed at an object that it does not need. It now returns the later object if that has the entry.

**Test.** tests/deployment/restore/test_from_backup.py::test_takeover_from_a_backup_names_an_earlier_damaged_object

**Cost.** Before its fence, a takeover from a backup downloads as many objects as one from the URL, without applying them. The time was not measured.
