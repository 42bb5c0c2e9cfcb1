# learner-10: On 590 s links, a fifth of a pilot overrules a right simulator (open)

A model tester of the controls found it, with `ice_store`'s right simulator, and adversaries on fast links that declare the parent version.

| Devices, seed | Code | Gain at its peak, and after 2 to 2.5 hours | Rounds above the adversary bound |
|---|---|---|---|
| 50; 7232, 7243, 7244 | ce6f8859 | 2.04; 1.54, 0.91 and 0.11, all falling | 7, 28, 14 |
| 40, 7246 | ce6f8859 | 2.05; 1.97 | 6 |
| 100, 7242 | ce6f8859 | 2.03; 2.00 | 0 |
| 50, 7232 | 261473fb | 2.04; 2.02, with the same alert | |
| 50, 7232 | 4783e0a8 | 1.21; -5.40 | |

With a wrong simulator and `member_selection`, 60 devices were rolled back to version 0, and then fell to -6.4 and -4.2 with no second pause. 4783e0a8 had -6.3, and an honest fleet +0.6.

**Cause.** Not traced. The failing runs have rounds above the adversary bound, as does the open case of margin-5. d88dad7d then removes the overruled simulator's part of the step, which here was right.

**Open.** No fix was attempted. The first thing to try is to keep the bound in small fleets whose adversaries have faster links.

**Test.** None yet.
