# reports-10: Nobody was `silent` in a mostly offline fleet

Found by the model tester of the `reports` area. A device that stopped submitting left the list once 68 offline devices were enrolled.

**Cause.** In such a fleet, only a whole lease without a fetch counted.

**Fix.** A device is also listed if it submitted in the older half of the period, or is online. The manual states the rule.

**Test.** tests/server/test_suspects.py

**Cost.** The list includes devices that went offline for ordinary reasons.
