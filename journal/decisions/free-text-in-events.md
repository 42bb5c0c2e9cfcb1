# Text in an events file is harmless only if a closed grammar explains it

Closes note-1.

**Problem.** The reader refused a note only if it matched a list of cancelling words. `annulé` or `Event did not take place` therefore counted as an
event, with no message. No list of such words can be complete.

| Option | Result |
|---|---|
| More cancelling words | Rejected: an unlisted word fails without a message |
| Refuse every column that varies | Rejected: `event_id`, `name` and `reason` are in ordinary files, which 0.7.0 read without an option |
| Refuse every word outside a list of harmless words | Rejected: a file that names each event, such as `Labor Day peak`, would stop working at the upgrade |
| Only warn | Rejected: a column that has text in some rows only is most likely a flag |
| **A list of harmless words. Other text is refused if it divides the rows into classes, and otherwise makes `event_kw` unreliable** | Chosen. An unlisted word costs an option, and never a wrong figure that is marked reliable |

The grammar has numbers, identifiers and about 130 words for grid events, none of which negates. Outside a note, words that all rows share are harmless,
on the assumption that a file lists at least one event that took place. A column divides the rows if it has an empty or a repeated cell.
If the file has a `status` column, a note is never refused, because the user already has the place to cancel an event.
Text that is not refused gives a warning at each read. Training counts such a row as an event.

Columns are now checked after the cancelled rows are removed, so `cancelled,"cancelled: rain"` no longer refuses its file.

## Fresh inputs

About 220 new headers, flag columns and layouts around clock changes, of the kinds that had failed on 0.7.0, were tried.

| Result before | Inputs | Now |
|---|---|---|
| Every row was an event, with no message | `event_name` with empty cells; `event_id` of 0 or -1 between real ones; a mark in a column without a header | Refused |
| Refused, although unambiguous | `c$/kWh`, `CA¢`, `AUc`, `TTC`, `brutto`; OpenADR's `none` and `oadrEventStatus`; a range with `(UTC+1)` | Read |
| Refused with the cause | `fils`, `mEUR`, `kWh h-1`; a range with one label for both sides, at a clock change; a varying `modification_number` | The same |

The readers did not shrink: the grammar added 70 lines. The list of cancelling words stays, because it also guards tariffs and turns a warning into a refusal.
