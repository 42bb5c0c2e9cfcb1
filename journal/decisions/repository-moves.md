# A move closes the old repository before the new one gets its entry, and a restore follows the log

**Problem.** In 0.8.0, closing the old repository and filling the new one ran independently. If the closure won, neither could be restored (restore-1).
If the upload won, changes were confirmed while the old one accepted a takeover (restore-3, review-2). This replaces the choice of a restore's kind in [forks](forks.md).

| Option | Result, by reasoning |
|---|---|
| Fill the new repository before committing the entry | One replica must upload for hours within a request, and the last entries still need an order |
| Let the admin process wait for the closure at each confirmation | After the old repository's deletion nothing proves the closure, so a restarted cluster would confirm nothing. It needs a marker, which moves of 0.8.0 lack |
| Close first, and let restores follow | If the new store fails during the first upload, the old repository can only be forked |
| **Fill through the previous entry, close, and then upload the entry** | The entry in the new repository is the proof, so no state is added, and finished moves of 0.8.0 need nothing. Chosen |

Restores follow as well, because one write separates the closure from the entry's upload, and 0.8.0 closed first. A restore never goes backwards from an unfilled repository:
its prefix may name one that was abandoned and is still open.

**A move needs log format 3.** `RepositoryChange.closes_previous` changes no state, so it seemed to need no format. But it is a promise about every uploader, which 0.8.0 does not keep (backup-3).
Treating a move under mixed releases as an abandonment would close the old repository eventually, but confirm changes before that. Refusing it loses nothing.

**Abandoned repositories** are closed whenever they return, also after later moves and takeovers. If one was taken over meanwhile, the cluster fences itself, unless a restore followed the abandonment.
Otherwise every cluster restored from the newer repository would be fenced at its start, and its confirmed changes would be unusable.

**The kind of a restore** is always explicit. `--take-over` no longer becomes a fork for a backup without a repository, and `--fork` is refused while everything is readable.

**What remains.** A takeover of an abandoned repository before the cluster has reached it again, and of a forked one that has no record. Nothing that the restore can read differs from a safe case.

**Wrong guesses.** A takeover from a backup seemed to need no change. But a backup can hold the entry while the old repository is open, so that takeover must close it, and is refused if another has fenced it.
Repeating `repository init` with the same URL and `--abandon-current` failed with `is not empty`, which left no way out of a waiting move. It now commits an entry that only abandons.

**Test.** `test_move_model.py` runs 20 generated sequences of 16 steps, kills steps after a write, and reads the restores after every write to a store. Without the order, it finds the loss.
It also found that an abandoned, unfilled repository ended the search for pruned rounds, although the one before it had them.
`test_unfilled_repository_does_not_hide_the_history_before_it` covers that.

## Backups stay unsealed with the cluster directory (listed-8)

| Option | Result, by reasoning |
|---|---|
| Always seal | A backup is the only restore that needs no recovery key. An operator who left that key on the lost machine would lose the server key too, and existing scheduled backups would change unnoticed |
| Seal once `authority/recovery.key` is absent | A deleted key looks the same as one in a safe, and a takeover's directory never has one |
| **Seal only with an operator's directory** | The key's file has mode 600, and the manual states it. Kept |

Sealing trades a possible leak for a possible loss, so listed-8 stays open.
