# placeholder-2: A leftover placeholder URL blocked a rejoin

Found by a model tester, as a regression of the attempt at ledger-1. With one other replica down, a restarted replica did not rejoin (3 of 3 runs, and 0 of 2 without the attempt).

**Cause.** The peer with the placeholder could not confirm the new member, and no running voter restored its URL.

**Fix.** The attempt was undone, so no test remains for its code.
