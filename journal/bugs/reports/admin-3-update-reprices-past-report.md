# admin-3: A later `training update` reversed the cost verdict of a past period

Found by a model tester. A cost of -0.57 (`lower`) became +0.037 (`higher`) after an update with a new daily tariff.

**Cause.** The report used only the current job, whose tariff without dates fills every day of its calendar.

**Fix.** Each interval has the price of the job of its time, or of the first later job that covers it. Events are the union of those jobs',
because operators add them afterwards. The stored calendar does not show whether other past prices are a correction, so the report then
warns, and `--scenario` applies them.

**Test.** `tests/reports/test_calendars.py`.

**Cost.** The report downloads every earlier job.

The union of events caused [pilot-6](pilot-6-corrected-event-still-counts.md), whose fix replaced it.
