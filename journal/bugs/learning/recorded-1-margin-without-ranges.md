# recorded-1: jobs without ranges lost the margin silently

**Found by** the project's earlier attack matrix: 20% adversaries left 0.00 to 0.34 of the gain.

**Cause.** Every job without ranges got no trusted steps, also a Gymnasium job whose simulator is the devices' own environment.

**Fix.** That job is now trusted, as is a `Task` with `is_simulator_exact`. `cluster init`, `cluster up` and `training update` refuse the others, and `corrective_steps = 0`, unless `learning.requires_margin = false`.
Forcing trusted steps on a wrong simulator had halved `valve`'s honest gain. A stored job [keeps its untrusted simulator](margin-1-stored-job-became-trusted.md).

**No rule can keep the margin there.** A tenth of the valves is reverse-acting, and a fifth has the same observations but acts directly. Either group can be the adversaries, and the rows are the same.
A search over tabular policies kept at most 0.913 of the gain in both cases, although it granted the other devices more than they can gain. This needs a policy without memory, which ours are. It is a search and not a proof.

**Test.** `tests/learning/test_margin.py`, and `test_job_without_the_margin_keeps_running_and_is_updated_only_with_a_waiver` in `tests/server/test_job_cluster.py`.

## Effect and cost

One run each, with ten agents. CPU seconds are of the whole simulation, on a loaded machine. No run with the fix had a rollback. HalfCheetah was not run.

| Task, rounds, seed | Return before | After | CPU seconds before | After |
|---|---|---|---|---|
| Pendulum, 60, 9001 | -134 | -144 | 366 | 615 |
| The same under `optimal_reversal`, 72 | -134, and as low as -460 from round 20 | -137, and at least -146 from round 20 | 430 | 634 |
| CartPole, 60, 9001 | 500 | 500 | 797 | 1,044 |
| Acrobot, 60, 9001 | -77 in the manual | -85 | | 620 |
| LunarLander, 84, 9002 | 274 | 260, after one evaluation of -18 | 906 | 1,402 |

With the small network and slow links of [recorded-6](recorded-6-false-rollbacks.md), where the learner dominates, a run takes 8 to 10 times the CPU time.
