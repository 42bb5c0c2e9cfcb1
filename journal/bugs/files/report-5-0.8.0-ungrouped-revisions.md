# report-5 (0.8.0): Both revisions of a moved event can still count

A model tester of the fix of user-5 found it. A shed of 1 kW was reported as a reliable rise of 0.34 kW.

**Cause.** Revisions are grouped only by equal target cells, and only under a few names of the ID's column.

**Fix.** Rows are grouped by each item of their targets' lists, IDs ignore letter case, and more names count as an event's ID. A column such as `program_id` still does not, because its rows differ in status in any ordinary file.

**Test.** `test_revisions_of_one_event_are_refused` in tests/envs/test_event_rows.py.
