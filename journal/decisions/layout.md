# Packages by process, and the size of `make test`

**Problem.** `server/cluster/` had 30 files for five jobs. The agent's wheel listed 28 paths, and a new import could silently leave a file out.
Fault injection was installed with the product.

| Question | Options | Choice and reason |
|---|---|---|
| The building model, which devices and the simulator share | Ship all of `envs`; move the model; leave forwarding modules | Move it to `estimation/building_model/`. Most of `envs` cannot be imported without msgspec or SciPy. The cost: a copy of the OCHRE example of 0.4.0 needs four imports changed |
| `envs/task.py` | Move it; split it | Split it. The manual links to it as the plug-in interface, so it keeps `Task` and exports the types that a `Task` uses |
| The testbed | `tests/faults/`; `bench/` | `bench/testbed/`, because the documented `bench failover` runs on it |
| The atomic file write of the agent and of the server | Merge; keep both | Merged, then reverted. Provisioning files are sized for a staging name that adds 5 bytes, and an interrupted backup is recognized by `.partial`, which adds 8 |

**Tests.** `make test` may take 10 minutes on 2 cores. It took 2,350 CPU-seconds on a 32-core machine with a load average of 36. Tests with real
clusters took 1,090 of them. The five Python processes of a replica need 5 CPU-seconds for their imports alone, so every new cluster costs at least 15.
The C client's module took 290, and the model schedules 210.

Smaller workloads would have weakened those tests, so the most expensive ones have the marker `slow` instead. CI runs all of them.
`make test` keeps 200 model schedules, the leader kill under load, the loss of a majority, the released data and the reduced attack matrix.
