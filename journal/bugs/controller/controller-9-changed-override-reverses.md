# controller-9: lowering a held cooling override started the heating

**Found by** the model tester of the bug list's area `controller`.

**How it showed.** (a) A cooling override of 27 °C, held into a heating day, became a heating setpoint when it was lowered to 26.5 °C or
after one invalid reading. (b) The end of a cooling override below `min_setpoint` heated the room to that limit.

**Cause.** (a) An override continued only while consecutive calls had the same temperature. (b) The comfort limits and the interlock
conflict there, and the manual stated both without an exception.

**Fix.** (a) An override keeps its mode until it ends. After one NaN reading, which some firmware passes for no override, or after a gap of
months, the same temperature continues it. (b) The behaviour is unchanged: the comfort limits take precedence, because they also protect the
building, and docs/controller.md says so. See [controller-1](controller-1-restart-starts-opposite-equipment.md).

**Test.** `test_override_keeps_its_mode_until_it_ends` in `tests/agent/test_controller_state.py`, whose three cases of a continued override
fail on 0.6.0.

**Cost.** To change the mode of a held override, the occupant ends it or moves the switch.
[field-1](field-1-changed-override-keeps-old-season.md) narrows this rule.
