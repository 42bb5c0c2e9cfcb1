# scale-2 (0.8.0): each `rollout set` during an enrolment slowed the rest of it

Found by a model developer, in a run at full size. With a `rollout set` every 27 s, the rate fell from 37,000 to 12,000 devices a second, and the serving admin process used a whole core.

**Cause.** A batch must not move a stopped device out of a concurrent stop. That check hashed and looked up every device of the batch, once for each rollout entry since the command began.

**Fix.** One pass lists the distinct changes of labels among the devices that are already enrolled. Each rollout entry is compared with that list, which is empty for new devices.

**Test.** `test_enrolment_reads_no_new_device_for_a_concurrent_rollout`.
