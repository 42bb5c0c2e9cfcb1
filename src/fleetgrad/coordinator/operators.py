"""The operators of a cluster. Each `OperatorChange` entry holds all of them.

Invariant: a certificate that has been revoked never becomes valid again. A record is valid only under the
administrator authority with which it was added, and every restore and certificate rotation replaces that
authority. So even a restore from before a revocation cannot undo it.
"""

import enum
from collections.abc import Sequence

from msgspec.structs import replace

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Operator, OperatorChange, Role
from fleetgrad.errors import InputError

BUILT_IN_NAME = "administrator"
"""Of the certificate in the cluster directory, which the administrator authority issued."""
MAX_OPERATOR_COUNT = 500
"""They fit one entry."""


class OperatorState(enum.StrEnum):
    ACTIVE = "active"
    REVOKED = "revoked"
    EXPIRED = "expired"
    SUPERSEDED = "superseded"
    """The cluster has been restored, or has rotated its certificates."""


def get_operator_state(operator: Operator, authority_digest: bytes, unix_time: float) -> OperatorState:
    if operator.is_revoked:
        return OperatorState.REVOKED
    if operator.authority_digest != authority_digest:
        return OperatorState.SUPERSEDED
    is_expired = operator.expiry_unix_time is not None and unix_time >= operator.expiry_unix_time
    return OperatorState.EXPIRED if is_expired else OperatorState.ACTIVE


def read_operators(committed: CommittedState) -> tuple[Operator, ...]:
    if not (index := committed.state.operator_index):
        return ()
    body = next(committed.iterate_entries(index, index)).body
    assert isinstance(body, OperatorChange)
    return body.operators


def index_operators(operators: Sequence[Operator], authority_digest: bytes) -> dict[str, Operator]:
    """Return them by name, with the built-in administrator of `authority_digest` first."""
    operators_by_name = {BUILT_IN_NAME: Operator(BUILT_IN_NAME, Role.ADMINISTRATOR, b"", authority_digest)}
    for operator in operators:
        if operator.name != BUILT_IN_NAME or operator.authority_digest == authority_digest:
            operators_by_name[operator.name] = operator
    return operators_by_name


def create_active_name_error(name: str) -> InputError:
    return InputError(
        f"name={name!r} is an active operator; revoke it before it gets another directory or role"
    )


def add_operator(operators: Sequence[Operator], operator: Operator, unix_time: float) -> OperatorChange:
    """At `MAX_OPERATOR_COUNT`, the oldest record that is not active makes room."""

    def is_active(other: Operator) -> bool:
        return get_operator_state(other, operator.authority_digest, unix_time) is OperatorState.ACTIVE

    if operator.name.casefold() == BUILT_IN_NAME:
        raise InputError(f"name={operator.name!r} is that of the cluster directory's certificate")
    for other in operators:
        if other.name.casefold() == operator.name.casefold() and is_active(other):
            raise create_active_name_error(other.name)
        if other.certificate == operator.certificate:
            raise InputError(f"the certificate of name={other.name!r} has been used; generate another key")
    others = [other for other in operators if other.name != operator.name]
    if len(others) >= MAX_OPERATOR_COUNT:
        inactive_operators = [o for o in others if o.name != BUILT_IN_NAME and not is_active(o)]
        if not inactive_operators:
            raise InputError(f"the cluster has the limit of {MAX_OPERATOR_COUNT} operators; revoke one")
        others.remove(inactive_operators[0])
    return OperatorChange(operator.name, (*others, operator))


def revoke_operator(
    operators: Sequence[Operator], name: str, authority_digest: bytes, reason: str
) -> OperatorChange:
    """Of several spellings, only the last added can be active.

    A repetition is recorded too, so that it refuses a delayed addition.
    """
    records = index_operators(operators, authority_digest).values()
    if not (matches := [other for other in records if other.name.casefold() == name.casefold()]):
        raise InputError(f"name={name!r} is not an operator; see `fleetgrad operators list`")
    operator = next((other for other in reversed(matches) if not other.is_revoked), matches[-1])
    others = [other for other in operators if other.name != operator.name]
    return OperatorChange(operator.name, (*others, replace(operator, is_revoked=True)), reason)
