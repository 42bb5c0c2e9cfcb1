# pilot-6: A corrected event also counted with its wrong hours

Found by a model tester, as a regression of admin-3. After an update moved a past event by four hours, `event_kw` was +0.05 (`higher`) without a
warning. The true effect was -0.50.

**Cause.** The report took the union of all jobs' events.

**Fix.** A later job replaces the events of each local day on which it has one. Other days keep theirs, because an events file may list only future
events. That cannot be told from a cancellation or a move to another day, so the report then warns. The script now gives -0.50.

**Test.** tests/reports/test_calendars.py::test_update_replaces_the_events_of_each_local_day_on_which_it_has_one

**Cost.** If an update lists only one of a day's two real events, the estimate of `event_kw` omits the other. Its interval allows for it since [repeat-7](repeat-7-second-event-drops-first.md).
