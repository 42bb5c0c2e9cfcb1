# recorded-37: Some paths were never run or measured again (mostly open)

Found by the project's earlier work. Only the first was examined, by the model tester of the `core` area. No code or test changed.

| Path | Status |
|---|---|
| [The flush of a copied replica's files](../../decisions/keys-and-targets.md) | `strace` shows an `fsync` of all 11 paths. No loss of unsynced data was simulated |
| One device's policy with an output bias of -0.3 [ended below its thermostat](../../decisions/independent-plants.md) | Not measured again |
| After a very late reply, an agent [sends about 25 requests in 0.2 s](../../decisions/fault-testing.md) and gets `overloaded` | Not measured again |
| The `learning` audit and the attack matrix precede the population rule of 96b110b | Not repeated |
| The earlier manuals' OCHRE, Box2D and MuJoCo programs | Not run |
