# controller-11: `policy.initial_weights` accepted a damaged or rescaled export

Found by the model tester of the `controller` area. `cluster init` accepted an export with a flipped bit, or with another `observation_scale`.

**Cause.** Only `policy export --weights` verified an export's metadata.

**Fix.** `create_basis` calls the same function. It compares names, offsets and scales, but not descriptions, which may change between releases. An existing
cluster's weights are compared only with the committed digest, so that it still starts.

**Test.** `test_initial_weights_are_verified_like_any_export` in tests/reports/test_export.py

**Cost.** A new job whose sampled scaling differs from the export's must set `observation_offset` and `observation_scale`.
