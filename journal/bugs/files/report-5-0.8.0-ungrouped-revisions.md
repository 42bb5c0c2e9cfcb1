# report-5 (0.8.0): Both revisions of a moved event can still count

A model tester of the fix of user-5 found it. A shed of 1 kW was reported as a reliable rise of 0.34 kW.

**Cause.** Revisions are grouped only by equal target cells, and only under a few names of the ID's column.

**Open.** No fix was attempted. The fix to try is to group rows whose targets intersect, and to refuse rows of any ID that differ in status.

**Test.** An expected failure in tests/known_issues/test_input_files.py.
