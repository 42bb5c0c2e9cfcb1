# Reading users' CSV files

**Problem.** Tariffs, events and device lists come from spreadsheets. A silently misread price or date trains the wrong
policy, so an ambiguous file must be refused.

**Decision.** The caller names its required columns, and the header is the first line that has all of them under some
delimiter. That settles the delimiter and the title rows in one step, with no statistical sniffing. Decimal marks and
day order are decided per column: one `0,5` or `13/07/2026` settles the other rows, and without one the reader stops.
`csv.Sniffer` and per-cell guessing were not tried: both can return a wrong answer without an error.

**dateutil defaults that had to be overridden.** It swaps day and month per cell when the requested order is impossible,
fills a missing year from today, reads `UTC+2` as two hours behind UTC, and ignores unknown zone abbreviations with a
warning. Each has a test.

**Measured.** 133 generated variants of two tariffs and an event file (separators, quoting, titles, number and date
formats, damaged cells): 100 gave the expected result, 31 were refused with the cause, and 2 changed on purpose (no
`announced` column; no rows). None was misread. A million rows of three columns take 2.3 s on one core of a shared AMD EPYC.

## Columns that change the meaning

**Problem.** The reader took `start` and `price` and ignored the rest. A `unit`, `end`, `date`, `weekday` or `status` column
then gave prices 1,000 times too high, peaks that lasted until midnight or repeated daily, and cancelled events. The generated
variants had missed all of this, because they change a file's spelling and never its meaning.

**Options.** A list of dangerous names misses `Wochentag`. Refusing every unknown column breaks files with a `note`. The rule
chosen lies between them: a column has a role, or is harmless (constant or descriptive, and without a word for a time, unit or
status), or the scenario lists it as ignored. The error prints that list, ready to paste.

**Daily tariffs** were expanded to Unix times and sorted, so on the spring day 02:30 fell after 03:00. They now match by the
wall clock, in seconds from Monday, which removes the case and gives weekday tariffs for free.

**Missing rows** cannot be told from a list of price changes by one gap. The share of equal spacings was considered and dropped:
a list with ten hourly changes and a flat night has 91%. The reader compares each gap with the longest gap of the median day.

**A repeated local hour** in a newest-first file is refused, not reversed: a spreadsheet's stable sort keeps the two rows in
their old order, and an exporter's does not. The wrong guess of this change: a `date` column with the time `24:00` lost its day,
which the test of an hour-ending export found.

**EPW** is read with the `csv` module. pvlib refused rows of 32 fields, and needed pandas for two numbers per row. Taking the
hour's mean temperature, not its last, moved the cost of a test policy from 5.260 to 5.268.

**Gymnasium bounds** of 10⁶ or more are sometimes real and sometimes stand for infinity, so no threshold works. Four sample
episodes decide. Values below 100 keep their earlier scaling. With a true bound of 2,000,000 the return rose from -7.71 to -0.68.
