"""Who may use which endpoint of the admin port.

Invariant: every route and request type declares the least `Access` that it needs, or the process does not
start. A caller's access is looked up in the log for each request, and again at the head that a write extends,
so a revocation also ends the use of open connections and of requests that wait.
"""

import enum
import hashlib
import ssl
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextvars import ContextVar
from typing import NamedTuple, get_args

from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import ExtendedKeyUsageOID

from fleetgrad.config.replica import ReplicaConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import Operator
from fleetgrad.coordinator.operators import (
    BUILT_IN_NAME,
    OperatorState,
    get_operator_state,
    index_operators,
    read_operators,
)
from fleetgrad.coordinator.state import State
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.queries.log_queries import format_time

REPLICA_NAME_PREFIX = "replica:"
_MAX_CERTIFICATE_BYTES = 1000


class Access(enum.IntEnum):
    """Each level includes the lower ones."""

    VIEWER = enum.auto()
    OPERATOR = enum.auto()
    ADMINISTRATOR = enum.auto()
    REPLICA = enum.auto()
    """A certificate of the replica authority. No role has it."""
    INTERNAL = enum.auto()
    """A replica's own task. No certificate has it."""


_REQUEST_TYPES = {
    Access.VIEWER: (
        api.ConfirmLog,
        api.CountKeyReach,
        api.FindDevices,
        api.GetDashboard,
        api.GetFirstIndex,
        api.GetHeadIndex,
        api.GetJob,
        api.GetKeyStatus,
        api.GetLogFormat,
        api.GetMembership,
        api.GetPolicy,
        api.GetRepository,
        api.GetRollout,
        api.GetSealedServerKey,
        api.GetServerKey,
        api.GetStatus,
        api.GetVersion,
        api.HasLabelledDevice,
        api.ListAdminEntries,
        api.ListDevices,
        api.ListLabelSpellings,
        api.ListOperators,
        api.ListOutcomes,
        api.ListRolloutDevices,
        api.ListStrandedDevices,
        api.ListSuspects,
        api.ListVersions,
        api.LookUpDevices,
        api.LookUpIndexes,
        api.ReadEntries,
        api.ReadReplicaEntries,
        api.ReadRolloutEntries,
        api.SelectDevices,
        api.SelectIndexes,
        api.SummarizeRollout,
    ),
    Access.OPERATOR: (
        api.PromotePolicy,
        api.ReportBackup,
        api.ResumeCandidate,
        api.RollBackPolicy,
        api.SetPause,
        api.SetQuarantine,
        api.SetRollout,
    ),
    Access.ADMINISTRATOR: (
        api.AddJobPart,
        api.AddOperator,
        api.ChangeMembership,
        api.CheckEnrolment,
        api.ConfigureTraining,
        api.CreateRepository,
        api.EnrolDevices,
        api.ProposeServerKey,
        api.ReplaceMetricsToken,
        api.ReplaceServerKey,
        api.RevokeDevices,
        api.RevokeIndexes,
        api.RevokeOperator,
        api.UpdateJob,
        api.UpgradeLogFormat,
    ),
    Access.REPLICA: (api.SetRootKey,),  # whoever chooses the root can pose as the cluster to new devices
    Access.INTERNAL: (
        api.AdvanceRamp,
        api.ChangeRepository,
        api.CommitKeys,
        api.CommitMembership,
        api.RecordFirmware,
    ),
}


def index_request_types(
    request_union: object, types_by_access: Mapping[Access, Sequence[type]]
) -> dict[type, Access]:
    """Raises TypeError unless each member of `request_union` is listed exactly once."""
    listed_types = [request_type for types in types_by_access.values() for request_type in types]
    if names := [t.__name__ for t in get_args(request_union) if listed_types.count(t) != 1]:
        raise TypeError(f"request_types={names} must each have exactly one level in {__name__}")
    return {request_type: access for access, types in types_by_access.items() for request_type in types}


_ACCESS_BY_TYPE = index_request_types(api.Request, _REQUEST_TYPES)


def find_required_access(request: api.Request, state: State) -> tuple[Access, str]:
    """Return the level, and what needs it. Whoever chooses the recovery key can unseal the server key."""
    match request:
        case api.GetServerKey(includes_private_key=True):
            return Access.REPLICA, "reading the server's private key"
        case api.CreateRepository(recovery_public_key=key) if key is not None and key != (
            state.repository and state.repository.recovery_public_key
        ):
            return Access.REPLICA, "setting a recovery key"
        case api.ChangeMembership(added_address=address) if address is not None:
            return Access.REPLICA, "adding a replica"
        case api.UpdateJob(is_migration=True):
            return Access.INTERNAL, "is_migration=True"
    return _ACCESS_BY_TYPE[type(request)], type(request).__name__


class Caller(NamedTuple):
    """The peer of a TLS connection."""

    name: str
    """As the audit shows it."""
    certificate: bytes
    """Empty for the built-in administrator, and for a replica."""
    authority_digest: bytes
    """Of this replica's administrator authority."""

    def find_access(self, operators: Sequence[Operator]) -> Access:
        if self.name.startswith(REPLICA_NAME_PREFIX) and not self.certificate:
            return Access.REPLICA
        operator, state = index_operators(operators, self.authority_digest).get(self.name), None
        if operator and operator.certificate == self.certificate:
            state = get_operator_state(operator, self.authority_digest, time.time())
            if state is OperatorState.ACTIVE:
                return Access[operator.role.name]
        raise api.AccessDeniedError(
            f"the certificate of operator={self.name!r} is {state or OperatorState.REVOKED}; "
            "ask an administrator for a new directory"
        )

    def check_access(self, operators: Sequence[Operator], required_access: Access, action: str) -> None:
        if (access := self.find_access(operators)) >= required_access:
            return
        if required_access is Access.INTERNAL:
            raise api.AccessDeniedError(f"{action} is reserved for a replica's own tasks")
        if required_access is Access.REPLICA:
            raise api.AccessDeniedError(
                f"no role permits {action}; it needs a replica's certificate, as in the cluster directory"
            )
        raise api.AccessDeniedError(
            f"operator={self.name!r} has role={access.name.lower()}, "
            f"and {action} needs role={required_access.name.lower()}"
        )


CALLER = ContextVar[Caller | None]("caller", default=None)
"""Of the request that the current task serves. None in a replica's own tasks."""


def _get_common_name(name: x509.Name) -> str:
    return "".join(str(attribute.value) for attribute in name.get_attributes_for_oid(x509.OID_COMMON_NAME))


def check_operator_certificate(name: str, data: bytes) -> None:
    """The certificate becomes a trust anchor, so it must neither issue others nor pose as a replica."""
    try:
        certificate = x509.load_der_x509_certificate(data)
        certificate.verify_directly_issued_by(certificate)
        get_extension = certificate.extensions.get_extension_for_class
        is_valid = (
            len(data) <= _MAX_CERTIFICATE_BYTES
            and tls.parse_operator_name(_get_common_name(certificate.subject)) == name
            and not get_extension(x509.BasicConstraints).value.ca
            and list(get_extension(x509.ExtendedKeyUsage).value) == [ExtendedKeyUsageOID.CLIENT_AUTH]
        )
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_verify_locations(cadata=data)
    except Exception:  # the parsers' errors have no common base class
        is_valid = False
    if not is_valid:
        raise InputError(
            f"the certificate of name={name!r} is not one that `fleetgrad operators add` creates"
        )


class Authenticator:
    """Identifies the peers of `ssl_context`, which also trusts each operator's self-signed certificate."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.ssl_context = tls.create_admin_server_context(config)
        path = config.credentials_path / tls.ADMINISTRATOR_AUTHORITY_FILE
        self._authority = x509.load_pem_x509_certificate(path.read_bytes())
        self.authority_digest = hashlib.sha256(self._authority.public_bytes(Encoding.DER)).digest()[:16]
        self._operator_index = 0
        self._operators: tuple[Operator, ...] = ()

    def follow_log(self, committed: CommittedState) -> tuple[Operator, ...]:
        """A revoked certificate completes the handshake too, so that its holder gets an explanation."""
        if committed.state.operator_index != self._operator_index:
            operators = read_operators(committed)
            for operator in set(operators).difference(self._operators):
                if operator.certificate and operator.authority_digest == self.authority_digest:
                    self.ssl_context.load_verify_locations(cadata=operator.certificate)
            self._operator_index, self._operators = committed.state.operator_index, operators
        return self._operators

    def identify_caller(self, data: bytes) -> Caller:
        """`data` is a certificate that `ssl_context` has verified, so its issuer's name is authentic."""
        certificate = x509.load_der_x509_certificate(data)
        if name := tls.parse_operator_name(_get_common_name(certificate.issuer)):
            return Caller(name, data, self.authority_digest)
        if certificate.issuer == self._authority.subject:
            return Caller(BUILT_IN_NAME, b"", self.authority_digest)
        usages = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
        name = REPLICA_NAME_PREFIX + _get_common_name(certificate.subject)
        return Caller(name, b"" if ExtendedKeyUsageOID.SERVER_AUTH in usages else data, self.authority_digest)

    def describe_operators(self, committed: CommittedState) -> list[documents.OperatorRecord]:
        return [
            documents.OperatorRecord(
                operator.name,
                operator.role,
                get_operator_state(operator, self.authority_digest, time.time()),
                operator.is_revoked,
                format_time(operator.expiry_unix_time) if operator.expiry_unix_time else None,
                hashlib.sha256(operator.certificate).hexdigest() if operator.certificate else None,
            )
            for operator in index_operators(self.follow_log(committed), self.authority_digest).values()
        ]


class AdminRoute(NamedTuple):
    method: str
    path: str
    handler: Handler
    access: Access


def protect_routes(
    routes: Sequence[AdminRoute],
    authenticator: Authenticator,
    authorize_route: Callable[[Caller, AdminRoute], Awaitable[None]],
) -> list[web.RouteDef]:
    """Return routes whose handlers run only for an authorized caller, who is then in `CALLER`."""

    def protect_route(route: AdminRoute) -> web.RouteDef:
        async def serve_caller(request: web.Request) -> web.StreamResponse:
            if (ssl_object := request.get_extra_info("ssl_object")) is None:
                raise web.HTTPForbidden(text="the connection is closed")
            caller = authenticator.identify_caller(ssl_object.getpeercert(binary_form=True))
            await authorize_route(caller, route)
            token = CALLER.set(caller)
            try:
                return await route.handler(request)
            finally:
                CALLER.reset(token)

        return web.route(route.method, route.path, serve_caller)

    return list(map(protect_route, routes))
