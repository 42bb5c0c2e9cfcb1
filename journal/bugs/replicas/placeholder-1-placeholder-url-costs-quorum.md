# placeholder-1: A placeholder URL cost the quorum

Found by a model tester, as a regression of the attempt at ledger-1. Of five replicas, one was down long enough to need a snapshot, and a rejoining one died after giving it the placeholder.
After one more failure, three or four intact replicas served nothing (5 of 5 runs, and 0 of 3 without the attempt).

**Cause.** The leader sends snapshots only to a member's URL, and only a quorum can restore that URL.

**Fix.** The attempt was undone, so no test remains for its code.
