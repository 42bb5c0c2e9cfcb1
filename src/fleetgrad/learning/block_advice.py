"""Which setting to change when a policy's blocks exceed a limit."""

from collections.abc import Callable
from dataclasses import replace

from fleetgrad.config.learning import MAX_BLOCK_COUNT
from fleetgrad.policy.spec import PolicySpec


def advise_smaller_blocks(spec: PolicySpec, is_within_limit: Callable[[PolicySpec], bool]) -> str:
    """Return the end of an error message. It names only changes that satisfy `is_within_limit`."""
    for gradient_bits in (bits for bits in (16, 8, 4, 2) if bits <= spec.gradient_bits):
        for block_count in (2**exponent for exponent in range(MAX_BLOCK_COUNT.bit_length())):
            candidate = replace(
                spec, block_count=max(block_count, spec.block_count), gradient_bits=gradient_bits
            )
            if is_within_limit(candidate):
                return "set " + " and ".join(
                    f"policy.{name}={getattr(candidate, name)}"
                    for name in ("block_count", "gradient_bits")
                    if getattr(candidate, name) != getattr(spec, name)
                )
    return f"a block has one coefficient per neuron, so reduce policy.hidden_sizes={list(spec.hidden_sizes)}"
