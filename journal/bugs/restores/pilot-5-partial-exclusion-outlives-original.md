# pilot-5: A part of an exclusion outlived the exclusion

Found by a model tester, as a regression of recorded-24. After overlapping exclusions had ended, `type=hospital,region=north` stayed excluded,
although no operator had set that. It took a second restore from one backup, or a rolling upgrade.

**Cause.** The list of shares has partial copies of exclusions, which name their original in `exclusion_labels`. A restore ignored that field when it
repeated the exclusions that a later cluster had not seen. A replica of 0.6.0 omits the field from its stored state.

**Fix.** A restore identifies each copy by its original's labels. When an archive opens with a state that may lack the field, it takes the rollout
from the log, whose entries 0.6.0 stores unchanged.

**Test.** tests/server/test_operator_writes.py::test_part_of_an_exclusion_ends_with_it. The script passes with both triggers.

**Cost.** If one exclusion has all the labels of another, opening the archive can read the administrators' entries back to the last rollout.

**Limit, by reading.** Release 0.6.0 also omits the field from a `rollout set` that it plans, and from a receipt that it writes. The copy is then an
ordinary exclusion, which `rollout show` lists and a command with its labels ends.
