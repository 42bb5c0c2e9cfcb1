# Firmware must state who scales the observations

**Problem.** Up to 0.8.0, `Actor` and the C program took the network's input, and the manual did not say so. Two kinds of firmware exist: one passes the environment's own observations, and acts on wrong inputs
([t-clients-3](../bugs/controller/t-clients-3-unscaled-observations.md)). The other found the scaling in an export, and is right. Both make the same calls, so every default is wrong for one of them.

Each cell is the mean return of 20 episodes of the water heater on a live cluster, for unchanged firmware with a provisioning file that has the scaling. The policy's return is -1.40.

| Without `is_scaled` | Firmware does not scale | Firmware scales | Why not |
|---|---|---|---|
| Use the values as they are (0.8.0) | -3.32 | -1.40 | No error for the first |
| [Guess from their magnitude](../bugs/controller/t-devices-1-guess-of-the-scaling.md) | | | Wrong in both directions |
| Raise `InputError` | Ends | Ends | It ends the control loop, and the equipment then has no fallback |
| Apply the scaling | -1.40 | -6.69 | No error for the second, which was right before |
| **No action, an error in the log, and `INVALID_SENSOR`** | Fallback | Fallback | |

The refusal reuses the path of an observation that is not finite, so it gives no gradient and no evidence to the return check. The C `fetch` exits with 1, but only after its exchange, so that it still receives a stop.

**The scaling is a field of `Policy`.** It was a field of the gradient source, which `AgentRuntime` could set only if it had that very object. Every action needs a `Policy`, so no wiring can lose it.

**Cost.** Firmware for an own environment with a scaling needs one more argument, once it has both the new client and a new file. The changelog has that step.

**Files without the scaling** keep acting, with a warning. A refusal would stop every building's `Actor` and all firmware that scales, at an upgrade of the package alone.
The cluster could send the scaling, but that needs a new message, and its upgrade would then stop those devices.
