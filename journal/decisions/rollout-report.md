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
