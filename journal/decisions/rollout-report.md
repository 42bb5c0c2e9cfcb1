# Measuring savings on the utility's meters

**Problem.** At a 5% share the acting group is small and meters differ by a factor of ten, so the difference of two means hides
a harmful policy. All figures are from `tests/reports/meters.py`: log-normal sizes, 50% noise per hour, 10% drift between
weeks, and a policy that raises use by 5%.

**Estimator.** Each arm regresses each metric on the same metric of the meter's pre-rollout day, with inverse-probability
weights (shares can differ by label) and leave-one-out (HC3) errors. Several covariates at once were not tried: they are nearly
collinear, and an arm may have ten meters. The baseline ends at the first random assignment, not at the stage's start, because a
larger share contains the smaller one, so the earlier stage's readings depend on the arm.

| Meters, share, trials | Estimator | Coverage of cost | Width | Harm detected |
|---|---|---|---|---|
| 600, 5%, 1,000 | Means | 93.5% | 2.27 | 1% |
| | Regression | 95.8% | 0.74 | 21% |
| 600, 50%, 1,000 | Means | 95.9% | 0.90 | 15% |
| | Regression | 94.2% | 0.28 | 85% |
| 3,000, 5%, 1,000 | Means | 94.7% | 1.02 | 10% |
| | Regression | 96.2% | 0.31 | 82% |
| 20,000, 5%, 300 | Means | 96.3% | 0.44 | 58% |
| | Regression | 95.0% | 0.13 | 100% |

The wrong guess was 90% detection at 3,000 meters: the first test asked for it and got 17 of 20. The drift between weeks,
which no baseline predicts, is the likely limit. The test now uses the target fleet of 20,000, and the manual gives both figures.

**Fleet peak.** The largest of 1,900 noisy means is too high, and more so in the smaller arm. On the benchmark file, a true
rise of about 0.10 kW was reported as 0.173, so any small rollout would seem to raise the peak. Selecting the interval with one
perturbed copy of the means and measuring it with the opposite copy gives 0.077. The interval allows for every near-peak
reading being the peak, so it is conservative: it covers 98 to 99.9%.

**Reading.** The `csv` reader takes 2.3 s per million rows, which would be over two minutes for 57.6 million before any date is
parsed. Arrow splits the file into dictionary-encoded columns, and the same strict cell readers see each distinct text once.
The whole command took 14.0, 15.3 and 14.2 s with three threads on a busy machine. In a profiled run of 20 s, splitting took
4.6 s and the statistics 1.5 s; most of the rest was single-threaded passes over one index per row. Scattering each block as it
is read would remove those passes, and was not built for a weekly command. Readings with many more than three decimals have
more distinct texts, and will be slower.

## Intervals with large meters and gaps

**Problem.** With 2,000 meters, a 5% share and 2% of the meters 40 times larger, one acting group in eight has no large meter. Its
mean is then 44% too low, and its own variance does not show that. With no effect and no earlier readings, the report found savings
in 16% (cost) and 24% (event power) of the trials. Filled-in readings counted as measurements, which gave 14% when 30% of the meters
lacked the event.

**Options.** A bootstrap of each arm cannot help, since it also sees only the arm's own meters. A permutation test sees them all.
The estimator is linear in the readings, so each permutation has one effect at which it ties with the actual assignment, and the
interval is two quantiles of those effects, with no search. Each limit is also converted to an effect proportional to use, which
keeps its sign. The table has the misses below and above the truth, in percent of 600 trials. The aim is 2.5 each.

| Fleet, earlier readings | Interval | No effect on cost | Half the meters shed 90% of the event | A 10% rise is detected |
|---|---|---|---|---|
| Homes, yes | t | 2.7, 1.5 | 2.7, 0.8 | 82 |
| | Permutation | 2.5, 2.2 | 1.8, 2.0 | 86 |
| | Union | 2.2, 1.2 | 1.7, 0.8 | 80 |
| Large, yes | t | 5.7, 2.3 | 15.0, 1.3 | 14 |
| | Permutation | 2.7, 1.7 | 0.0, 4.0 | 9 |
| | Union | 1.3, 0.3 | 0.0, 0.5 | 2 |
| Large, no | t | 15.2, 0.0 | 18.0, 0.0 | 0 |
| | Permutation | 2.3, 2.7 | 0.0, 1.3 | 6 |
| | Union | 2.3, 0.0 | 0.0, 0.0 | 0 |

The permutation interval alone is nearest to its rate, but it assumes that the effect is equal or proportional for all meters, and
the t interval does not. The union was chosen: a verdict that is withheld costs another week, and a wrong one costs a rollout. A
studentized permutation test would be valid in both cases, but has no closed form, and was not built. The first version widened each
arm and subtracted the arms; that missed in only 0.3% of the trials without earlier readings, so the difference is now widened directly.

A meter with none of a metric's readings now has no weight in that metric. False verdicts in 1,000 trials, lower and higher:

| Fleet | Before: cost; event | After: cost; event |
|---|---|---|
| Homes | 2.5, 1.6; 4.3, 1.5 | 1.6, 1.4; 2.9, 1.2 |
| Large | 4.4, 2.3; 6.3, 2.6 | 0.4, 0.1; 0.6, 0.4 |
| Large, no earlier readings | 16.3, 0; 23.6, 0 | 2.6, 0; 2.4, 0 |
| 30% lack the event | 2.5, 1.4; 9.3, 4.6 | 1.5, 1.4; 1.6, 1.1 |

**Absent meters** cannot be corrected for, because the file does not say what they used. A stratified Fisher test decides whether
the groups lost them equally, and the verdict is withheld if not. It cannot see a loss that is equal in number but not in kind.

**Half hours.** The log held only hourly prices and events, so an event from 16:30 included the pre-cooling before it. Storing the whole
step function would triple the bytes of an hourly tariff. The calendar stores only the hours in which a value changes, which is
nothing for most tariffs, and leaves their digests unchanged.

## Reading with Polars

**Problem.** With 15 decimals every reading is a distinct text, so the dictionary trick made 5.8 million Python calls: 47 s. Arrow
also refuses rows that end early, as Green Button's do, and can only skip them through a Python callback.

Polars now converts each reading as if any mark were a decimal point. Rows with the same punctuation differ from that by one factor
(1, or 1,000 for digit grouping), so the strict reader still decides, from one row of each kind. In one warm process with two threads:

| Step | Seconds | Times `polars.read_csv` |
|---|---|---|
| First version, with a window function and two gathers per column | 1.9 to 2.2 | 2.5 to 4.4 |
| Categorical codes, and one gather per column | 1.55 | 3.1 to 3.6 |
| Stripping and replacing commas only where the plain conversion fails | 1.3 to 1.75 | 2.8 to 3.6 |

The machine was shared, and Polars' own time varied from 0.4 to 0.8 s.

On an idle machine, with each reading in a new process, the reader takes 2.0 to 3.2 times Polars' time on that file (median 2.5, nine runs), and
3.3 to 4.1 times on 58 million rows (three runs). That missed the limit of 3, and led to [streaming](#streaming). A busy machine had hidden that, because it slowed Polars more than the report.

**Polars aborts** when an allocation fails, and with 32 threads it exceeded 8 GB of address space on a 290 MB file. The reader now runs in a
child process with at most four threads and one malloc arena. That file then needs under 2 GB, and a failure is an ordinary error. It costs about 0.6 s.

**Polars for the small files** would have left one reader. It splits ` "0,5"` after a space, and refuses a whole file for one inch mark in a name,
without a line number. The `csv` module reads both. The wrong guess was that a library would shorten the parsers much: splitting was
already a library call, and the rest is meaning (units, clock changes, hour-ending labels). Deleting an unused integer parser and merging the
daily and dated time parsers only paid for the four utilities' layouts: 1,366 lines before, and 1,367 after.

**Layouts** came from the tests and notes of open-source readers, not from the utilities' own files. One analysis of the Low Carbon London data
against its tariff concludes that its stamps are interval ends in GMT all year; the file does not say so.

323 generated variants of meter, tariff, event, device, nameplate and weather files were run. None was misread. Two findings were fixed: a
utility's export with its columns reordered was refused, and an empty meter column was reported as duplicate readings.

## Streaming

**Problem.** The reader collected every row, with its reading's text, and then made serial passes over the frame. The child process
repeated the imports and sent the readings through a pipe. The baseline is now plain `polars.read_csv`: with `try_parse_dates` it fails on
Smart Meter Texas's dates, and takes three times as long on UK Power Networks'.

Polars now streams batches of codes and values. Only the first row of each code keeps its texts. The machines were shared, so differences
of 20% are noise.

| Design | Result |
|---|---|
| Codes from `concat_str`, and conversion in three stages with fallbacks | 2.0 to 3.0 times Polars in a warm process, over the five layouts |
| Codes from hashes (3 ns a column), one conversion, and patterns only on the rows that need them | 1.6 to 2.1 times. A pattern costs 33 ns even on a null row, so the others become empty texts |
| `is_first_distinct` in the stream, which is the least code | About 20% more CPU time on three columns. Not kept |
| One thread finds the first rows | It was busy for 3.9 of 5.5 s on eight cores, which were barely faster than two |
| A pool of threads finds them | 5.5 to 3.6 s |
| Copying the first rows' texts, because a gathered string keeps its batch's buffers | 2.1 GiB on eight threads before, and 1.3 on four after. Not measured by itself |
| jemalloc keeps freed pages for 10 s, not 0.5 | System time from 5.6 to 1.9 s |
| Huge pages, or glibc's larger mmap threshold | No gain |
| A date and its time of day are parsed separately and cached | dateutil had taken most of the serial time on ESB's 2,880 times |
| The statistics run on blocks in threads, in a forked child that returns only the report | 1.7 s for 20,000 meters on two threads. The estimates differ by under 1e-5 |

Reading now takes at most 2.1 times Polars' time on 58 million rows, except for Green Button (2.8). Its accounts and its `TYPE` column need
`forward_fill` and `shift`, for which Polars buffers the stream. On 5.8 million rows the worst of the five layouts was 2.4. The whole command
reaches 3.3 times on eight threads, because its imports (0.8 s) and the permutation test are serial.

The pool of one process hung when a memory limit kept it from starting its thread, so the child is a plain process. In narrow ranges of `ulimit -v` (330 MB for the report, 400 MB for
`simulate`) a command still hangs. `simulate` then repeats a failing allocation in native code, probably OpenBLAS's.

Parsing is now 1,354 lines: `cells`, `columns`, `intervals`, `tables`, `units`, the event, tariff, weather and meter readers, and `meter_format`.

## Other false readings

Fifty files with other faults found six kinds that changed a result without a message: codes of -1 and -9, a code in most of a meter's readings, a stuck
value, meters in Wh, and a register in whole kWh; one row dated 2099 also selected a later stage of the rollout. Each is now named, refused or left out. Two kinds still count as energy, because true readings
look the same: zeros for less than a day, as in an outage, and a reading after a gap that holds the gap's energy.

308 generated variants of the five layouts found one misreading: if the first header was unreadable, the second table got the first account.

## The rules and measurements of 0.8.0

The report uses the period's whole local days, because a part of a day has only one side of a load shift. Without a whole local day, it uses all the readings.
No command after the period's end changes its days or its groups.

| In the rollout | The report |
|---|---|
| The share of over a tenth of the randomly assigned devices changes, in the fleet or in the file | Starts a new period an hour later |
| Devices are enrolled, or fewer get a share | Starts at the time that gives the most meter-hours. Later devices count in `unassigned_count` |
| A device is revoked, opts out or gets another share during the period | Keeps it in its assigned group, with a warning. The period ends when half have left |
| One command gives 20 or more devices another share between 0 and 1, regardless of their arm, over a day before the period ends | Counts them in `unassigned_count`. To report their pilot, export only their meters |
| Devices left before the period | Depends on what the policy can have influenced, as follows |

Occupants leave when the policy harms them, so a comparison without them would favour the policy. Keep exporting their meters.
The first matching row applies:

| Devices that left before the period | The groups | The interval |
|---|---|---|
| Their meters are over twice as large as every remaining one, as hospitals' may be. This also applies if they got a higher share | Omit them | Omits them |
| More left one arm than chance suggests | Keep them in the arm that they would have, with a warning | Includes them |
| They left within an hour of their first random share, or one command excluded 20 or more by labels that they had then | Omit them | Omits them |
| They were revoked, their meters are in the file, and the share has at most doubled since | Keep them, with a warning | Includes them |
| Any others | Omit them | Covers the comparisons with and without them |

Omitted meters count in `unassigned_count`. The interval also covers the comparison with the original groups if devices got another share between 0 and 1.
If departed devices have no readings, it allows for their being the file's highest or lowest meters.

### Verdicts

A metric is `lower` or `higher` in the acting group if the 95% confidence interval of the difference excludes 0, and otherwise `inconclusive`.
It is `unreliable` (`is_reliable` is false in `--json`) if one group lacks more meters than chance explains, so export all meters of both groups.
The same holds if one group has more missing or implausible readings, in one interval or overall, so export the zeros too.
It is also `unreliable` if a group's devices were outside their assigned arm for over 5% of the time, or, except for `event_kw`, if no day has readings for some time of day.
Control devices that act, as after a share of 1 for their label, widen the interval. They make a metric `unreliable` if they have over 5% of their group's value,
or if the effect on them could reverse the verdict. That effect is taken as at most 40% of their value, or their excess over the group's mean if that is more.

| In the file | The report |
|---|---|
| An enrolled device has no reading | Counts it in its group's `absent_count` |
| A meter lacks over a tenth of the readings | Leaves it out, and counts it in its group's `incomplete_count`. Each group needs ten other meters |
| Half of a group lacks an interval, or daylight saving makes its local time ambiguous | Leaves it out of both groups, with a warning |
| An error code: over 50 kW, and either 50 times the meter's median or constant for a day | Treats it as missing, and names the meter |
| Zeros for a day or longer, unless over 5% of the meter's other readings are 0, as on an air conditioner's own circuit | The same |
| Zeros for over four hours, in a meter that rarely has any and otherwise stays above 5% of its median | The same. Shorter ones count, because a battery or an outage gives them too |
| After a gap or such zeros (in a file without ends, also before a gap), a reading that exceeds its neighbours by half the gap's usual energy, and by more than 99% of the meter's readings do (all of them, if it follows under a third of the gaps) | The same, with the zeros. Shed loads can look like this row and the previous one, so each difference's confidence interval also includes the one with these readings. If the zeros are true, export them as 0.001 |
| A gap of up to four hours | Fills it from the group's other meters. An export may omit its zeros, so the interval also includes the one with zeros there |
| -1 or -9 kWh as a meter's only negative value, or one value for a day in a meter that otherwise varies | The same |
| -1, -9, -99 and so on to -99999 as the file's only negative exports, in under a tenth of its rows | The same |
| A meter whose peak is over 50 kW and 300 times the median meter's, as if it were in Wh | The same, for all its readings |
| Readings of under 5% of the meters before or after all others, as from a wrong clock | Leaves them out of the period |
| A cumulative register, or intervals of several lengths | Refuses the file, and names the meter or the line |
| Six equal gaps in a row between a meter's readings, with 18 missing intervals in total | The same, because they are longer intervals |
| Two or more such gaps, between readings that are 1.5 times the meter's others | Treats those readings as missing, and names the meter |

Exported energy is subtracted, at the same price. It is in the `export` column, or in rows whose unit or `direction` says `export` or `generation`, with one sign throughout.
An interval that has only an export imports nothing, unless its meter has both rows elsewhere: then it counts as a gap.

| The file is refused if | Set in the TOML file of `--format` |
|---|---|
| No reading is positive, or most of a meter's readings from 00:00 to 04:00 are negative | `import_sign = "negative"`, or `"positive"` for real exports |
| The hour that daylight saving skips has energy, or the meters have the repeated hour once | `time_zone` |
| An unread column alternates among a few values within a meter, except notes, events and tariff periods | `columns.direction`, `select` or `ignored_columns` |

The table has 400 random assignments of 20,000 simulated meters, with a 5% share for one week, and a policy that raises their use by 5%
(`python -m tests.reports.meters 20000 0.05 400 0`, and `0.02` last for large meters).

| Fleet | Earlier readings | The interval covers the true `cost`, `event_kw` and `fleet_peak_kw` | `cost` is `higher` |
|---|---|---|---|
| Homes | Yes | 96%, 95%, 99% | 100% |
| Homes | No | 96%, 95%, 99% | 59% |
| 2% of the meters are 40 times larger | Yes | 97%, 98%, 100% | 41% |
| 2% of the meters are 40 times larger | No | 97%, 98%, 99% | 2% |

A few large meters dominate a mean, so give them a label and a share of 0 during a small pilot.

Each row is the range of three runs on a busy AMD EPYC. Each step is a new process, whose time includes its imports
(`POLARS_MAX_THREADS=2 python benchmarks/rollout_report.py DIRECTORY 2000 15`, and `20000 3` with a layout and an order).

| Layout | Rows | Threads | `polars.read_csv` | Reading, times Polars | The whole report, times Polars | Memory |
|---|---|---|---|---|---|---|
| Three columns, 15 decimals | 5.8 million | 2 | 1.1 to 1.3 s | 1.5 to 1.9 | 1.8 to 2.4 | 0.6 GiB |
| | | 8 | 0.7 to 0.8 s | 1.6 to 1.9 | 2.7 to 3.3 | 1.1 GiB |
| Three columns | 58 million | 2 | 5.2 to 6.2 s | 1.3 to 1.5 | 1.8 to 2.2 | 1.1 GiB |
| | | 8 | 2.3 to 2.9 s | 1.5 to 2.1 | 2.3 to 3.0 | 2.5 GiB |
| Green Button | 58 million | 2 | 9 to 13 s | 1.4 to 2.8 | 1.8 to 2.6 | 4.9 GiB |
| | | 8 | 3.6 to 4.2 s | 1.3 to 1.5 | 1.8 to 2.0 | 7.1 GiB |
| Smart Meter Texas | 58 million | 2 | 10 to 32 s | 1.0 to 1.2 | 1.0 to 1.4 | 1.2 GiB |
| ESB Networks, sorted by time | 58 million | 2 | 9 to 17 s | 0.6 to 1.1 | 0.8 to 1.0 | 1.3 GiB |
| UK Power Networks | 58 million | 2 | 11 to 20 s | 1.1 to 1.5 | 1.2 to 1.9 | 1.2 GiB |
