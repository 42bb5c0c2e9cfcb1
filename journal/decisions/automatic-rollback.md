# The learner's check on its simulator

Above 20% adversaries no aggregate holds, and release 0.4.0 was taken over without a pause. The simulator's return shows a takeover, but the simulator is wrong: an honest fleet also loses return on it.
Each rule below failed in a test or a run before the next was tried.

| Rule | What happened |
|---|---|
| Roll back when the deployed policy's return falls by 10% plus half of the gain | The greedy action of a nearly uniform softmax is erratic. Honest LunarLander went from -164 to -362 at version 1, and CartPole never got past version 2. The check now runs the exploring policy, with fixed noise |
| Roll back at once | One overlong step, which the fleet would have reversed, cost a pause. The fall must now last 8 versions |
| The same, with a simulator whose optimum is opposite to the fleet's | Nothing was ever learned |
| Excuse a fall if few rows resemble the simulator's | At the fleet's optimum, 20% to 30% of honest rows do by chance, as many as in a 70% takeover |
| Excuse the *next* version if under 10% of the rows are nearer to the simulator's mean than to zero | That held in almost every round on buildings. 70% adversaries took the gain to -10.6 with no rollback |
| Excuse it if 85% of the rows oppose the simulator | 70% takeovers were rolled back. By reading, 80% would be excused in any round with few honest rows |
| **Only from the best version on, and subtract what the opposite move would gain** | Shipped |

The opposite move is the same change of the coefficients with the other sign. A wrong simulator has a slope at the fleet's optimum, so it gains there what it loses here. Real harm is a loss on one side or both.

The check is coarse on purpose. It does not notice a loss of a few percent of the gain, and it is not part of the margin at 20%.

## Secret episodes, and a pause that lasts

Adversaries knew the check's 128 fixed episodes, and caused five rollbacks by harming one of them. The episodes are now secret. With new episodes, "the best version" would drift down by chance,
so a version becomes the trusted one only if it is significantly better, and a rollback needs the *lower* confidence bound of the loss.

A 70% takeover of the tests' tracking task levels off just under the tolerance. Rounds until the rollback, on six seeds, where 150 means none:

| Tolerance | Rounds |
|---|---|
| Half of the gain | 150 on every seed |
| A third | 84 to 150 |
| A quarter | 44 to 115 |

A quarter at all times would be too tight, since honest LunarLander reached 1.2 times the full tolerance for a few versions. So the tolerance halves only after 40 unsafe versions.
Four honest LunarLander seeds and two of CartPole then had no rollback. A simulator with 0.4 times the fleet's optimum still rolls back falsely on every seed, whatever the tolerance.

With ranges, the check did not fire in any of our 40% and 70% runs on `year.toml`. The trusted steps keep the simulator's mean return up, so there is no loss for it to see.
