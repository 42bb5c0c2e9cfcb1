# recorded-36: The margin on buildings is thin and mostly from one seed (a stated limit)

Found by the project's earlier work. In [the matrix of 0.6.0](../../decisions/matrix-0.6.0.md), the lowest retained gain is 0.960 against a margin of 0.95.
On [an earlier model of homes](../../decisions/margin-on-homes.md), one attack reached 0.947. Homes ran 13 of 99 attacks, and no attack ran for 24 hours.
Ranges, attacks and reward weights were tuned on the same buildings and days, and no real building was measured.

**Status.** These are limits of the measurements. None was repeated for this item, and no test was added.
