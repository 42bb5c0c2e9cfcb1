# recorded-12: False zeros and catch-up readings counted as energy

Found by the project's earlier work ([rollout-report.md](../../decisions/rollout-report.md)). Zeros for less than a day, and a reading that holds the energy of the gap
before it, changed a report without a message.

**Cause.** They were not screened, because true readings can look the same.

**Fix.** The meter's other readings decide, never its arm. Zeros for over four hours are missing in a meter that rarely has any and otherwise keeps a base load.
A reading after a gap, or after such zeros of any length, is missing if it exceeds its neighbours by half the gap's usual energy and by more than other readings do.
The report names the meter. A table below an unreadable first header is now refused, by the fix of [tools-2](../files/tools-2-rows-above-header.md).

On 5,000 honest meters with log-normal noise and 2% missing readings, a limit at the 99th percentile alone named 1,436 meters and lowered the mean by 0.09%.
That limit now needs a third of a meter's gaps to end in a high reading, and is otherwise the maximum: 495 meters and 0.03%, of which the other rules give 315 and 0.01%.

**No fix is possible** for zeros of up to four hours without a catch-up reading, which a battery gives in an event, or for absent meters that are equal in number but not in
kind: the file is the same in both cases. No real utility file was available to check the layouts.

**Test.** tests/reports/test_meter_file.py. Its case that twelve hours of zeros are plausible now expects them to be missing.

**Cost.** A true outage of over four hours counts as missing. Screening those 6.7 million readings takes 1.8 s instead of 0.9 s.
