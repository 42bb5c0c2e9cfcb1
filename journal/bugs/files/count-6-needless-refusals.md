# count-6: files that 0.6.0 reads were refused

Found by a model tester, in seven files. Each error names the setting that accepts the file.

**Fixed.** `export` inside a longer value, such as `ami_export.csv` or `Cogeneration`, and the title "Time zone: Eastern (-05:00/-04:00)". The patterns were too wide.

**Kept.** An unknown zone such as "New York", and an unread column that changes within a meter, such as a serial number or `Source`. Accepting them would accept [chain-4](chain-4-direction-in-other-words.md)'s files too, or a foreign zone.

**Tests.** `test_labels_row_numbers_and_notes_are_accepted` and `test_title_with_the_calendars_zone_or_none_is_accepted`, in tests/reports.
