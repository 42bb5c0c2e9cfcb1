# unreadable-1: `BuildingController` raised at its start if the state directory was unreadable

Found by a model tester, with mode 0 and with EIO. The building got no setpoints. Release 0.8.0 did not have the bug.

**Cause.** `Path.exists`, which decided whether to read `control-state-copy`, raises for EACCES and EIO.

**Fix.** The copy is read unless `control-state` is provably absent.

**Test.** `test_controller_starts_with_an_unreadable_state_directory` in tests/agent/test_controller_state.py.
