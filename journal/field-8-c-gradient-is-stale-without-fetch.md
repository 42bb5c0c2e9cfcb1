# field-8: A C gradient is stale without a second fetch (open)

Found by the model tester who retested the devices' fixes. With default settings, a gradient of version 22 that was submitted at head 60 was
`STALE`, although `max_version_lag` is 60.

**Cause.** `submit` selects its blocks from the last fetched version. It is the remainder of [firmware-11](firmware-11-c-gradient-lacks-active-block.md).

**Fix.** None. A fetch inside every `submit` would overwrite the fault and activity that the device last reported. Firmware avoids it with a
`fetch` just before `submit`.

**Test.** `test_gradient_of_an_earlier_rotation_has_the_active_block` in tests/c_client/test_program.py has it as an expected failure.

**Cost.** The gradient is wasted.
