"""Names that differ only in letter case are one operator."""

import pytest

from fleetgrad.coordinator.entries import Operator, Role
from fleetgrad.coordinator.operators import add_operator, revoke_operator


@pytest.mark.parametrize("name", ["ann", "Ann", "ANN"])
def test_revocation_ends_the_active_spelling_of_a_name(name):
    first = Operator("ann", Role.VIEWER, b"first", b"authority", 1e12)
    operators = revoke_operator(add_operator((), first, 0).operators, "ann", b"authority", "").operators
    second = Operator("Ann", Role.ADMINISTRATOR, b"second", b"authority", 1e12)
    change = revoke_operator(add_operator(operators, second, 0).operators, name, b"authority", "")
    assert [(o.name, o.is_revoked) for o in change.operators] == [("ann", True), ("Ann", True)]
    assert revoke_operator(change.operators, name, b"authority", "").operators == change.operators
