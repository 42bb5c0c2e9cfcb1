# dashboard-7: The header was green while the suspects were unknown

Found by the model tester of the `dashboard` area. After an outage during an attack, the page said "Training".

**Cause.** A failed request cleared the suspects for 15 s.

**Fix.** The last list keeps its alarm, the header says "Suspects unknown", and the request is repeated after 2 s.

**Test.** tests/server/test_dashboard.py

**Cost.** None.
