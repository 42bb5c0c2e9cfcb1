# dashboard-13 (0.8.0): empty cells, and a number that crossed its border

A model tester saw a lone figure in a second row and an empty cell at 1280 px, and an overflowing version at 390 px.

**Cause.** The grid fitted seven of eight figures, two wide cards followed each other, and the font size ignored the width of a figure.

**Fix.** The figures have 8, 4 or 2 columns and a font size relative to their width. The optional card takes a whole row.

**Cost.** None.

**Test.** tests/server/dashboard/test_dashboard_faults.py::test_cards_fill_their_rows_and_contain_their_text
