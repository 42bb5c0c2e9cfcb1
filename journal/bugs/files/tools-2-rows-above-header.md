# tools-2: Data rows above a CSV header were dropped

Found by the model tester of the `tools` area. After `sort` moved a file's header, `training update` committed a calendar without events, and
`agents revoke --file` left three of five devices unrevoked. Both exited with 0.

**Cause.** `find_header` took every line above the header for a title.

**Fix.** The table keeps those lines as cells, and every reader refuses one that it could read as a row: times and numbers in tariff, event,
meter and nameplate files, an enrolled name in device lists and `--meter-names`, and in an enrolment a key or a name that is not evidently a title.
Forbidding titles in one-column files would have refused files that are read correctly today.

**Test.** tests/config/test_device_file.py, and the cases "above the header" in tests/envs/test_calendar.py, tests/envs/test_nameplate_file.py and tests/reports/test_meter_file.py

**Cost.** An enrolment file whose title resembles its names is refused. A device file with a title costs one more lookup. A new device without a key, whose
row would be refused as a comment below the header, is still a title above it.
