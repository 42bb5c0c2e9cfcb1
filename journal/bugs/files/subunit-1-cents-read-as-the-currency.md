# subunit-1: Tariffs in cents were read a hundred times too high

Found by a model tester; 0.8.0 has it too. With the header `Price per kWh`, the subunit was only in a merged cell of the first row, or in a title. A daily cost of 4.53 became 262 and 453.

**Cause.** A missing energy unit was compared with the other rows and limited by the median, but a missing currency was not.

**Fix.** A row without a currency is refused if another has a subunit. If a title or footer names one, the limit on the median applies.
Prices in cents with a median below 2 are still read as the currency, as the manual says: a title such as `Standing charge 45p` must not refuse an ordinary file.

**subunit-2 is open.** Matching every subunit in a title refused yen beside `4 p.m.` or `(c)`, so a short one now counts only after `in`, `price`, `unit` or `currency`, or before `per kWh`.
A tester showed that `Preise (ct)` and `Precios: centavos` escape that, and that `Unit C, Mill Road` still needs `price_unit`. It has an expected failure in tests/known_issues/test_input_files.py.

**Test.** Eight cases in tests/config/test_titles.py failed without the fix.
