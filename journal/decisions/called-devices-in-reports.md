# A report counts an event for the devices that it called, and bounds the devices that it lacks

## Targeted events

**Problem.** Two events each called one of two regions, and each called home shed 1.0 kW. Release 0.7.0 reported 0.50 kW as reliable, because its own
error message advised ignoring the `region` column. The same input now gives 1.00 kW (0.99 to 1.01).

| Option | Result |
|---|---|
| A new option that names the target columns | Rejected: a constant, selected or ignored column would still dilute the result without a message |
| Refuse such columns | Rejected: programmes do call regions |
| **Store every column without a role, and match it against the devices' labels in the report** | Chosen. Only the report knows the labels. A column that resembles a target but matches no label makes `event_kw` unreliable |

A device's labels are those at the event's start. Each meter's mean is adjusted by the control group's level in its own intervals, so that events on
different days add no noise. The stored columns have their own digest, so changing them makes no gradient stale. Training still applies each event to every building.

## Cancelled events

An update that cancelled an event before its start was already right in 0.7.0 (1.01 kW), and is now a test. Two other forms were not handled.
A file with an active and a cancelled row for one event counted it, and is now refused. A cancellation time now removes the rest of the event,
even if the update is committed later. A bare `cancelled` status that is committed after the start does not show when it was cancelled, so the event stays, with a warning.

## The remaining biases of reports-2, savings-1 and reports-3

Their fixes hold, but each had left a limit that gave a wrong result without a message.

**Departed devices without readings.** Large acting homes left with as many ordinary control homes, and the export omitted both. A policy without effect was `lower`.
The interval now allows for the missing share being the highest or lowest meters. Intervals that missed the true effect, of 20 pilots with seeds from 1000,
which were equal for a revocation, a share of 0 and a lower share:

| Large homes of 300 | Without the bound | With it |
|---|---|---|
| 16 | 19 | 0 |
| 80 | 20 | 1 |

The first version bounded only the acting group, on the guess that the policy cannot make control devices leave. It missed 12 of 20 (seeds from 0), because
removing ordinary control homes raises that group's mean. Marking such reports `unreliable` was rejected: every large fleet has some churn.
A departed home that is larger than every meter in the file is still not covered.

**One longer row.** In a file with only starts, single hourly rows among quarter-hours gave 25.3 kWh a day for 24.0. The test for a reading that holds
a gap's energy now also runs backwards, which gives 24.0.

## An independent test

Of 21 new events files with a shed of 1 kW, five gave 0.44 to 0.56 kW as a reliable result: `Feeder No`, `all but the hospitals`, `All hospitals`, and `North DR` or `North only` in a descriptive column.
`all` with any plural had called every device, and only a whole cell was compared with the labels. Now `all` takes only generic nouns, and a label's value among a cell's words makes the metric
unreliable. That also flags a note such as "wind from the north", which `ignored_columns` settles. A cancellation in free text of another language was not detected (note-1), until [a closed grammar](free-text-in-events.md).
