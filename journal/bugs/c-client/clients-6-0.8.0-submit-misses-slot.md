# clients-6 (0.8.0): The C `submit` misses its slot if a round trip exceeds a round

A model tester found it. With rounds of 3 s and a one-way delay of 4 s, 11 of 12 submissions left 1 to 3 rounds late.

**Cause.** `submit` completes a probe before it sends, which `slot_seconds` does not include.

**Fix.** The probe supplies the head, for the choice of blocks, and the highest sequence number. A `fetch` now saves the head in `state/head`, with the last listed slot that the head's two blocks are sure to cover.
Until then, a `submit` for that version takes the next sequence number of its state, as the Python agent does. If the state is an old copy, the outcome is `CONFLICT`, and the command probes and sends again.

A new state recovers its sequence number in the fetches from version 0, so its first submission needs no probe either. Recovering it in every fetch would cost the gateway a lookup for each fetch of a device that never submits.

**Cost.** One more small write for each `fetch`, and a lookup for each request of a device's first download. A state that an earlier release created after a loss, and that has never submitted, starts at 1, gets `CONFLICT`, and so takes one more round trip once.

**Test.** `tests/c_client/test_submit_timing.py`. `test_gradient_of_an_earlier_rotation_has_the_active_block` then failed, because it closed four rounds sooner than the schedule that it had announced. It now waits `round_seconds` before each.
