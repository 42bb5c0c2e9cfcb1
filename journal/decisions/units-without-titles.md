# Units come from one closed grammar, and text outside a table supplies nothing

**Problem.** Release 0.7.0 searched titles for units, and each fix of that search caused another bug: skew-4, latency-3, preamble-2 to
preamble-6, heading-1, period-3, chain-8b and delimiter-1, which this closes. Its header parser skipped unknown words, so `cEUR/kWh` cost
100 times too much, `mWh` was read as `MWh`, and `kWh/h` as kWh. Eleven new kinds of file failed, seven of them without a message.

| Option | Result |
|---|---|
| More title rules | Rejected: a title does not say whether its unit is that of the rows |
| No defaults: every file states a unit and a zone | Rejected: it refuses the project's own examples and most hand-written tariffs |
| **A closed grammar, and a default only where the values support it** | Seven of the eleven give the right value, and four are refused with the option that gives it. Both controls still pass |

## Decisions

- **One limit settles three ambiguities.** A price without a unit, `Rp` (Rappen or rupiah) and a meter's `mwh` have their usual meaning only if
  the median magnitude is below 2. Refusing `Rp` always would have refused ordinary Swiss tariffs.
- **An option replaces the header,** with a warning. It does not replace a unit column with several known units, which would scale some rows wrongly.
  It may have a factor, so that it can express a unit that the grammar lacks. Because it suppresses unknown words, the direction column needed
  its own word list: `received` would otherwise have counted as an import.
- **A footer is what follows the last line that may be a row.** A line with a whole time is a row even without a value, so that a truncated file is
  still refused. A last line with a number and no time, such as `Total,12`, is skipped with a warning.
- **A meter file is read again only if it has such text.** The first row of each code shows whether it does, so ordinary files pay nothing.
  An unpaired quote in a footer makes Polars fail; the file is then read without quoting.
- **Adjacent zone names describe one zone** (`MST, MDT`). That replaced the special cases for pairs and for Windows' zone names.
  A footer that names another zone refuses the file as a title does, unless the name follows a timestamp.
- **An end at a clock change** is resolved as an instant if no other row has it, and otherwise through its start. That reads both conventions.
- **Readings contradict the zone** if the skipped hour has energy, or if the repeated hour has neither twice the rows nor twice the energy.
  The first version counted the repeated rows from their starts, and missed files with only ends. It now measures the time between the neighbours.
- **The sign** is tested at night. A negative total would refuse solar homes, and "no positive reading" alone misses solar homes with the other sign.
- **Stored jobs.** The plan assumed that they contain their files. Since 0.5.0 they contain parsed arrays, which three jobs written by 0.7.0 confirm.
  Only earlier jobs read files again, and `pin_file_formats` gives them the options that reproduce their reader.

## Measurements

The readers were meant to shrink, and grew from 2,196 to about 2,570 lines. Deleting `title_units.py` saved 108 lines. The grammar, footers,
flag columns, zone labels and the two checks of meter readings cost more.

Seconds to read 5.8 million rows on one core of a busy machine, alternately, without imports:

| Layout | 0.7.0 | Now |
|---|---|---|
| Three columns | 2.16, 2.91, 2.80 | 2.77, 2.87, 2.76 |
| Green Button | 9.86, 8.88, 8.98 | 6.40, 8.24, 8.35 |

Of 186 resaved or damaged variants of a tariff, an events file, nameplates and a meter file, none was misread.

## Limits

Prices per MWh with a median below 2 and no unit are read per kWh. A file in another zone is not detected unless it names the zone or spans a clock change.
Nameplates whose title alone says square feet now give a warning instead of an error. Joined meter files whose titles alone state different units all get the option's unit.

## Replaced tests

| Old | New |
|---|---|
| `test_title_units.py`, the ten tests of units in titles at the end of `test_meter_file.py`, and four expected failures in `test_operator.py` | `test_titles.py` puts such titles above, below and between tables. It requires equal values, and an equal refusal if the table has no unit. `test_units.py` has the unit spellings as headers |
| `test_refused_titles.py` | Three more cases of `test_pair_of_seasonal_abbreviations_is_accepted` |
| Three tariffs in `test_calendar.py` with a unit in the title | The same units in the header. Two tests with prices above 2 set `price_unit`, and two expect the new message |
| The refusal of a nameplate file's title | `test_other_unit_in_a_title_is_a_warning` |
