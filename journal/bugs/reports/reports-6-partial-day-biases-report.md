# reports-6: a share set in the afternoon reversed the daily figures

**Found by** the model tester of the bug list's area `reports`.

**How it showed.** A policy that used 0.20 kWh more on every day was reported as -0.29 kWh, `lower`.

**Cause.** All intervals had equal weight, so seven evenings of shed load stood against six mornings of pre-cooling. The end of an export
and omitted intervals had the same effect.

**Fix.** The report keeps the period's whole local days, and gives each time of day equal weight. Neither suffices alone: weights pair one
day's evening with other days' mornings although the weather differs, and whole days can still have omitted intervals. If a time of day has
no reading at all, every metric but `event_kw` is `unreliable`. The walkthrough's meter script no longer omits the rollout's day.

**Test.** `test_parts_of_days_do_not_bias_the_daily_figures`, `test_omitted_intervals_do_not_bias_the_daily_figures` and
`test_less_than_a_day_gives_no_daily_verdict` in `tests/reports/test_pilots.py` fail on 0.6.0.
`test_intervals_cover_the_known_effect_of_random_pilots` draws the times of shares and exports, enrolments, departures, solar homes and a
stop. On 400 other seeds, 390 reports were reliable, and 98% of their intervals covered the true effect of an assignment to act. With 0.6.0,
54% of 312 did, and the other 88 periods had no whole day.

**Cost.** Up to two partial days of readings, and any event in them, are unused.
