# preamble-7, -8 and -9: More titles that contradict a table

Found by a model tester, who attacked the fix of preamble-6.

| ID | Input | Before | Now |
|---|---|---|---|
| preamble-7 | Joined tables with `Usage (kWh)` and `Demand (kW)`, and seven similar pairs | 2.5 or 500 times too high | Refused. A unit that ends a line counts, whatever the line's other words are |
| preamble-7 | An SDG&E export with `UOM,kW` or `UOM,Wh` | Read as kWh, because the layout's unit counted as an option | Refused until `unit` is set |
| preamble-7 | `Account holder,MJ Smith` and `Account holder,W Smith` | Refused | Read |
| preamble-8 | Events with a `start`, titled `All hours are hour ending` | An hour late | Refused |
| preamble-9 | Joined tables in Wh with the footer `Divide by 1000 to get kWh` | Refused | The same. **Open** |

The reader collects later titles and footers as one text, so it cannot tell them apart. No fix of preamble-9 was tried: it is a refusal, which a unit in the header settles.
Each of the four versions of this rule has been a list of forms, so other titles will escape it.

A second tester found that these fixes refused right files: the title `Meter,7001,kWh` counted as a header, `4 p.m.` as pence, and `End is hour ending` as a contradiction. Those are read again.
Tariffs and meter files with only a `start` now have the rule on "hour ending" too. Joined tables without a unit in their header are still refused for `Name,Mary Jones (MJ)` or a note that ends `in kW` (preamble-9).

A third tester found that `Billing period ending 2026-07-31` then refused a file. The rule no longer matches `period`, or a count of hours.

**Test.** Twelve cases in tests/config/test_titles.py failed without the fixes. preamble-9 has an expected failure in tests/known_issues/test_input_files.py.
