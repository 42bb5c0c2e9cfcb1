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
