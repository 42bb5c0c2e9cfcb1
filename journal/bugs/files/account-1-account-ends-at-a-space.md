# account-1: A Green Button account ends at its first space or dot

Found by a model tester; 0.8.0 has it too. Open. `2100 7000 1234 5`, or `2.17000E+11` from a spreadsheet, is cut there. The accounts merge, and the file is refused for conflicting readings, with advice that cannot help.

Taking the whole cell would rename the meters of files that 0.8.0 reads, such as `7000 1234 5` for the device `7000`. No other fix was tried.

**Test.** An expected failure in tests/known_issues/test_input_files.py.
