# manual-3 (open)

Found by a model tester on a live cluster. A second time zone, a bare offset or some units in a file's title are ignored, and so is `Export` in a description column.

**Cause, by reading.** `get_time_zone` accepts a title if any zone matches, a regression since 0.6.0. The patterns lack the other forms.

**Fix and test.** None yet.
