# listed-20: a live attack delayed the honest gradients, which rounds then superseded (narrowed)

**Found by** the audit of release 0.8.0: 22% of the honest rows were superseded under `graded_descent`, against 0.1% in virtual time. A model tester found the cause.

**Cause.** `fleetgrad fleet` crafted the attack before it returned the honest gradients of the same batch, and computed no others meanwhile. They missed their slots.
Each unused slot lowers the rows that must be honest, so rounds left out the agents that had not been active.

**Fix.** Attacks run in another thread, on a trainer of their own. The tester's script, with the cluster on two cores and both fleet workers on a third, one run each:

| | Superseded | Honest refusals | Paused rounds of 30 |
|---|---|---|---|
| Before | 703 of 3,792 | 15% | 4 |
| After | 158 of 3,616 | 1.5% | 6 |

**Open.** The script's limit is 3%, so it still fails. The likely cause is that the attack takes CPU time from the honest gradients on their shared core.
A lower priority for its thread was not adopted, because it would weaken the attack without a sign. The rule against a surplus is unchanged: late agents look like ones that were cut off.

**Cost.** A fleet worker with adversaries holds a second copy of the task.

**Test.** `test_honest_gradients_do_not_wait_for_an_attack` in `tests/simulation/test_live_worker.py`.
