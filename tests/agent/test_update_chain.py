from fleetgrad.agent.policy_sync import PolicySync
from fleetgrad.agent.update_chain import HeadSample, UpdateChain
from tests.agent.harness import SMALL_SPEC


def test_rotation_count_after_a_restore_fits_a_32_bit_length():
    chain = UpdateChain(PolicySync(SMALL_SPEC))
    chain._head = HeadSample(
        version=2**44, sent_time=0, round_seconds=30, rotation_versions=16, max_version_lag=60
    )
    rotations = chain.predict_rotations(0, 0)
    assert 1000 < len(rotations) < 2**31
    assert rotations[-1] == 2**44
