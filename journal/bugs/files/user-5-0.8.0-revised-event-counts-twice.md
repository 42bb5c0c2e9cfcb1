# user-5 (0.8.0): Both revisions of a moved or cancelled event counted

A model tester found it through `rollout report`: `event_kw` was +0.34 and `higher`, for a true -1.0.

**Cause.** Rows were matched as revisions only if their times were equal.

**Fix.** One rule replaces a guess at the latest row: the rows of one event's ID, for the same devices, must be equal or adjacent intervals of up to an hour in one state. Refusing only overlaps and different states, as suggested, would accept
the tester's own file without its `status` column. Rows over 60 days apart reuse an ID in another season.

**Cost.** A morning and an evening window under one ID are refused too, until `ignored_columns` names the ID's column.

**Limit.** Without a revision column, an event that moves from one region to another looks like two regional ones.

**Tests.** `test_revisions_of_one_event_are_refused` and `test_one_event_may_have_several_rows` in tests/envs/test_event_rows.py.
