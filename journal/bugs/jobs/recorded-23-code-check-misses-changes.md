# recorded-23: The check for changed environment code misses changes

Found by the project's earlier work. [The check](../../decisions/job-in-the-log.md) passed a discomfort weight changed by 0.01%, an Acrobot mass times 1.001, and
any change that the probe's actions do not reach. It was tried on one CPU architecture.

**Instance.** The model tester of the `core` area showed that it also passed a change that doubled the probe's own cost.
[core-2](core-2-smooth-change-of-code.md) has the cause, the fix and the test.

The model tester of the `admin` area showed that one large penalty hid any change of the other rewards, even of their sign.
That is fixed as [admin-2](admin-2-penalty-hides-changed-reward.md).

**Status.** These fixes cover environments that do not amplify a perturbation. Smooth changes of the others, and changes that the probe does not reach,
are still missed. The two small changes above were not tried again.

**0.8.0** closes this bug: see [job-safety-validator](../../decisions/job-safety-validator.md).
