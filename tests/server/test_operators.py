"""Each endpoint serves exactly the roles that the manual names, and a revocation needs no restart."""

import contextlib
import http.client
import math
import os
import shutil
import ssl
from typing import get_args
from urllib.parse import urlsplit

import msgspec
import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from fleetgrad.agent.identity import read_identity
from fleetgrad.config.replica import Membership, load_administrator_config, load_replica_config
from fleetgrad.coordinator.entries import FirmwareRecord, RepositoryChange, Role
from fleetgrad.deployment import membership
from fleetgrad.deployment.certificates import create_authority, create_operator_identity
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.server import tls
from fleetgrad.server.admin import access, api
from fleetgrad.server.admin.api import AccessDeniedError
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.dashboard.proxy import DashboardProxy
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.devices.service import PAGES_PATH
from tests.server.harness import JOB, enrol_wire_device, run_command
from tests.server.operator_harness import ArchiveCluster

ROLES = ["viewer", "operator", "administrator"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("operators") / "cluster", JOB) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def directories(cluster):
    return {role: add_operator(cluster.layout.directory, f"first-{role}", role) for role in ROLES}


def add_operator(directory, name, role, *options):
    output_directory = directory.parent / f"{name}-{os.urandom(4).hex()}"
    arguments = ("--role", role, "--output-directory", output_directory, *options)
    run_command(directory, "operators", "add", name, *arguments)
    return output_directory


def open_connection(directory, host, port):
    context = tls.create_client_context(load_administrator_config(directory))
    return contextlib.closing(http.client.HTTPSConnection(host, port, context=context, timeout=60))


def send_request(connection, request):
    """`request` is a path to get, or a request to post. Return the status and the body."""
    if isinstance(request, str):
        connection.request("GET", request)
    else:
        connection.request("POST", api.ADMIN_PATH, msgspec.msgpack.encode(request))
    response = connection.getresponse()
    return response.status, response.read()


def list_requests(admin):
    """Return (the least role or None, request). Where possible, an authorized write is invalid."""
    link, head_index = admin.get_repository(), admin.get_head_index()

    def create_id():
        return api.WriteId(os.urandom(16), head_index)

    requests = {
        "viewer": [
            api.ARCHIVE_FILE_PATH,
            *(
                t()
                for t in (api.GetStatus, api.GetDashboard, api.GetFirstIndex, api.GetHeadIndex, api.GetJob)
            ),
            *(t() for t in (api.GetRepository, api.ConfirmLog, api.GetRollout, api.SummarizeRollout)),
            *(t() for t in (api.GetMembership, api.ListOperators, api.GetSealedServerKey)),
            api.GetStatus(requires_quorum=False),
            api.GetServerKey(False),
            api.GetPolicy(0),
            api.GetVersion(0),
            api.ReadEntries(1, 1),
            api.ReadReplicaEntries("replica-1", 1),
            api.ReadRolloutEntries(1),
            api.ListVersions(None, 1),
            api.ListAdminEntries(None, 1),
            api.HasLabelledDevice({"a": "b"}),
            api.ListRolloutDevices(False, 0, 1),
            api.FindDevices(["absent"]),
            api.ListDevices({}, False, 0, 1),
            api.LookUpDevices(["absent"]),
            api.LookUpIndexes(["absent"]),
            api.SelectDevices({}, False, 0, 1),
            api.SelectIndexes({}, False, 0, 1),
            api.GetLogFormat(),
            api.ListLabelSpellings({"a": "b"}, 0),
            api.ListOutcomes("absent", 1),
            api.ListSuspects(1),
            api.GetKeyStatus(),
            api.CountKeyReach(),
            api.ListStrandedDevices(0, 1),
        ],
        "operator": [
            api.ReportBackup(),
            api.SetRollout(create_id(), 0, {}, False, ""),
            api.SetPause(create_id(), ""),
            api.SetQuarantine(create_id(), ["absent"], False, ""),
            api.SetQuarantine(create_id(), ["absent"], True, ""),
            api.RollBackPolicy(create_id(), 10**9, ""),
            api.PromotePolicy(create_id(), 10**9, None, ""),
            api.ResumeCandidate(create_id()),
        ],
        "administrator": [
            api.EnrolDevices(create_id(), []),
            api.CheckEnrolment(create_id(), []),
            api.RevokeDevices(create_id(), ["absent"], ""),
            api.RevokeIndexes(create_id(), [10**9], "", False),
            api.ConfigureTraining(create_id(), {"absent": 1}),
            api.AddJobPart(create_id(), b"part"),
            api.UpdateJob(create_id(), 10**9, b"", [], b"", "", False),
            api.UpgradeLogFormat(create_id()),
            api.CreateRepository(create_id(), "absent", link.url, None),
            api.CreateRepository(create_id(), "absent", link.url, link.recovery_public_key),
            api.ChangeMembership(removed_names=["absent"]),
            api.AddOperator(create_id(), "a", Role.VIEWER, b"", 1),
            api.RevokeOperator(create_id(), "absent", ""),
            api.ProposeServerKey(create_id()),
            api.ReplaceServerKey(create_id(), 10**9, bytes(64)),
            api.ReplaceMetricsToken(create_id()),
        ],
        None: [
            f"{PAGES_PATH}?min_index=0",
            api.GetServerKey(True),
            api.ChangeMembership(added_address=admin.replicas[0]),
            api.SetRootKey(create_id(), bytes(32)),
            api.CommitKeys(create_id(), None, b"", None),
            api.CreateRepository(create_id(), link.repository_id, f"{link.url}-other", bytes(range(32))),
            api.UpdateJob(create_id(), 1, b"", [], b"", "", True),
            api.AdvanceRamp(create_id(), b"", 0),
            api.RecordFirmware(create_id(), FirmwareRecord([], [])),
            api.ChangeRepository(create_id(), link.repository_id, RepositoryChange(link)),
            api.CommitMembership(create_id(), admin.send_request(api.GetMembership(), Membership)),
        ],
    }
    return [(role, request) for role, role_requests in requests.items() for request in role_requests]


@pytest.mark.cluster
@pytest.mark.parametrize("role", [*ROLES, "built-in", "revoked", "expired"])
def test_each_endpoint_serves_exactly_its_roles(cluster, directories, role):
    admin = AdminClient(cluster.layout.directory, replica_name="replica-0")
    directory, permitted_roles = cluster.layout.directory, ROLES
    if role in ROLES:
        directory, permitted_roles = directories[role], ROLES[: ROLES.index(role) + 1]
    elif role != "built-in":
        valid_days = 1e-9 if role == "expired" else 1
        directory, permitted_roles = add_operator(directory, role, ROLES[2], "--valid-days", valid_days), []
        if role == "revoked":
            admin.revoke_operator(role)
    requests, private_key = list_requests(admin), tls.load_server_private_key(cluster.configs["replica-0"])
    assert {type(request) for _, request in requests} == {str, *get_args(api.Request)}
    with open_connection(directory, admin.replicas[0].host, admin.replicas[0].admin_port) as connection:
        for least_role, request in requests:
            status, body = send_request(connection, request)
            while status == 503 and least_role not in permitted_roles:  # the head was not confirmed in time
                status, body = send_request(connection, request)
            assert status in ((200, 400, 503) if least_role in permitted_roles else (403,)), (request, body)
            assert private_key not in body


def test_request_type_without_a_level_cannot_be_served():
    with pytest.raises(TypeError, match="GetJob"):
        access.index_request_types(api.GetStatus | api.GetJob, {access.Access.VIEWER: [api.GetStatus]})


@pytest.mark.cluster
def test_operator_certificate_opens_only_the_admin_port(cluster, directories):
    address = cluster.configs["replica-0"].address
    ports = (address.supervisor_port, address.archiver_port, address.etcd_client_port, address.etcd_peer_port)
    for port in (*ports, *address.gateway_ports):
        with (
            open_connection(directories["administrator"], address.host, port) as connection,
            pytest.raises((ssl.SSLError, ConnectionResetError, BrokenPipeError)),
        ):
            send_request(connection, "/version")


@pytest.mark.cluster
def test_revocation_ends_open_connections_at_every_replica_and_outlasts_a_restart(cluster, directories):
    directory = add_operator(directories["administrator"], "ann", "operator")
    with contextlib.ExitStack() as stack:
        connections = []
        for name, config in cluster.configs.items():
            AdminClient(directory, replica_name=name).get_head_index()
            address = config.address
            connections.append(
                stack.enter_context(open_connection(directory, address.host, address.admin_port))
            )
            assert send_request(connections[-1], api.GetStatus(False))[0] == 200
        assert run_command(directories["administrator"], "operators", "revoke", "ann")["state"] == "revoked"
        for connection in connections:
            while (status := send_request(connection, api.GetHeadIndex())[0]) == 503:
                pass
            assert status == 403
    new_directory = add_operator(directories["administrator"], "ann", "viewer")
    cluster.signal_process("replica-2", "admin", 9)
    assert AdminClient(new_directory, 120, "replica-2").get_head_index() > 0
    with pytest.raises((AccessDeniedError, api.UnavailableError)):
        AdminClient(directory, 0).get_head_index()


@pytest.mark.cluster
def test_audit_names_the_operator_of_each_change(cluster, directories):
    enrol_wire_device(AdminClient(cluster.layout.directory), "audited")
    run_command(directories["operator"], "agents", "quarantine", "audited")
    with pytest.raises(
        AccessDeniedError, match=r"'first-operator' has role=operator.* needs role=administrator"
    ):
        run_command(directories["operator"], "agents", "revoke", "audited")
    run_command(directories["administrator"], "agents", "revoke", "audited")
    audit = run_command(directories["viewer"], "training", "audit", "--limit", 1000)
    assert [(e["action"], e["operator"]) for e in audit if e["details"] == "audited"] == [
        ("revoke", "first-administrator"),
        ("quarantine", "first-operator"),
        ("enrol", "administrator"),
    ]
    assert (audit[-1]["action"], audit[-1]["operator"]) == ("create", None)
    assert ("add-operator", "first-viewer; role=viewer") in [(e["action"], e["details"]) for e in audit]


@pytest.mark.cluster
def test_addition_is_repeatable_and_overwrites_no_other_key(cluster, directories, tmp_path):
    def add(name, output_directory, directory=cluster.layout.directory):
        arguments = ("add", name, "--role", "Viewer", "--output-directory", output_directory)
        return run_command(directory, "operators", *arguments)

    record = add("bo@example.com", tmp_path / "a")
    assert add("bo@example.com", tmp_path / "a") == record
    assert (tmp_path / "a" / "credentials" / tls.PRIVATE_KEY_FILE).stat().st_mode & 0o077 == 0
    for name, output_directory, message in [
        ("bo@example.com", tmp_path / "b", "is an active operator"),
        ("BO@example.com", tmp_path / "b", "is an active operator"),
        ("administrator", tmp_path / "b", "is an active operator"),
        ("replica:replica-0", tmp_path / "b", "must have 1 to 40"),
        ("cy", tmp_path / "a", "is not empty"),
        ("cy", cluster.layout.directory / "administrator", "is not empty"),
    ]:
        with pytest.raises(InputError, match=message):
            add(name, output_directory)
    with pytest.raises(AccessDeniedError):
        add("cy", tmp_path / "b", directories["operator"])
    assert not any((tmp_path / "b").iterdir())
    names = [record["name"] for record in run_command(tmp_path / "a", "operators", "list")]
    assert (names[0], names[-1]) == ("administrator", "bo@example.com")
    with pytest.raises(InputError, match="is your own"):
        run_command(directories["administrator"], "operators", "revoke", "first-administrator")


@pytest.mark.cluster
def test_backup_by_a_role_holds_the_server_key_only_sealed(cluster, directories, tmp_path):
    private_key = tls.load_server_private_key(cluster.configs["replica-0"])
    copy = shutil.copytree(cluster.layout.directory / "administrator", tmp_path / "administrator")
    for directory in (copy, directories["viewer"]):
        run_command(directory, "backup", "create", tmp_path / "backup")
    assert not any(private_key in path.read_bytes() for path in (tmp_path / "backup").iterdir())
    with pytest.raises(AccessDeniedError, match="setting a recovery key"):
        run_command(copy, "repository", "init", tmp_path / "repository", "--recovery-key", tmp_path / "key")
    arguments = (tmp_path / "restored", "backup", "restore", tmp_path / "backup", "--allow-running-original")
    with pytest.raises(InputError, match="--recovery-key"):
        run_command(*arguments)
    assert run_command(*arguments, "--recovery-key", cluster.layout.recovery_key_path)["kind"] == "test"
    run_command(cluster.layout.directory, "backup", "create", tmp_path / "backup")
    assert (tmp_path / "backup" / tls.SERVER_KEY_FILE).read_bytes() == private_key


@pytest.mark.cluster
def test_administrator_changes_the_membership_without_the_cluster_directory(cluster, directories, tmp_path):
    name = membership.add_replica(cluster.layout).name
    new_directory = add_operator(directories["administrator"], "newcomer", "viewer")
    assert [replica.name for replica in AdminClient(new_directory).replicas] == [*cluster.names, name]
    (path := tmp_path / "devices.csv").write_text("name\nnewcomer")
    arguments = ("agents", "enrol", path, "--output-directory", tmp_path / "files")
    with pytest.raises(AccessDeniedError):
        run_command(directories["operator"], *arguments)
    assert not (tmp_path / "files").exists()
    run_command(directories["administrator"], *arguments)
    assert len(read_identity(tmp_path / "files" / "newcomer.json").replicas) == 4
    with pytest.raises(InputError, match="needs the cluster directory"):
        run_command(directories["administrator"], "cluster", "down")
    with pytest.raises(AccessDeniedError):
        run_command(directories["operator"], "cluster", "remove", name)
    assert run_command(directories["administrator"], "cluster", "remove", name) == {
        "removed_replicas": [name]
    }
    membership.remove_replicas(cluster.layout, [name], 60)  # it updates the cluster directory
    audit = run_command(directories["viewer"], "training", "audit")
    assert ("membership", "first-administrator") in [(entry["action"], entry["operator"]) for entry in audit]


@pytest.mark.cluster
def test_directory_that_trusts_no_replica_gets_an_explanation_without_retries(directories, tmp_path):
    directory = shutil.copytree(directories["viewer"], tmp_path / "viewer")
    authority = create_authority("fleetgrad replicas").encode_certificate()
    (directory / "credentials" / tls.REPLICA_AUTHORITY_FILE).write_bytes(authority)
    with pytest.raises(api.UnavailableError, match="every operator needs a new directory"):
        AdminClient(directory, timeout_seconds=math.inf).get_head_index()
    with DashboardProxy({"data": AdminClient(directory).get_dashboard}) as proxy:  # dashboard-3 (0.8.0)
        status, _, body = proxy.create_response(f"{urlsplit(proxy.url).path}data")
    assert status == 401 and b"every operator needs a new directory" in body


class Operators:
    """Commits operators' requests to an archive, as a replica does."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.built_in = self.identify_caller(cluster.directory / "administrator")

    def create_authenticator(self):
        config = self.cluster.directory / "replica-0" / "replica.toml"
        return access.Authenticator(load_replica_config(config))

    def identify_caller(self, directory):
        certificate = (directory / "credentials" / tls.CERTIFICATE_FILE).read_text()
        return self.create_authenticator().identify_caller(ssl.PEM_cert_to_DER_cert(certificate))

    def commit_request(self, caller, request_type, *fields):
        archive = self.cluster.archive
        request = request_type(api.WriteId(os.urandom(16), archive.head_index), *fields)
        archive.append_entries([plan_write(archive, request, caller=caller).entry])

    def add_operator(self, name, identity=None, caller=None):
        data = (identity or create_operator_identity(name)).certificate.public_bytes(Encoding.DER)
        self.commit_request(caller or self.built_in, api.AddOperator, name, Role.ADMINISTRATOR, data, 1)
        return self.create_authenticator().identify_caller(data)


@pytest.fixture
def operators(tmp_path, monkeypatch):
    return Operators(ArchiveCluster(tmp_path, monkeypatch))


def test_write_that_was_authorized_before_a_revocation_does_not_follow_it(operators):
    identity = create_operator_identity("ann")
    ann = operators.add_operator("ann", identity)
    operators.commit_request(ann, api.SetPause, "before")
    operators.commit_request(operators.built_in, api.RevokeOperator, "ann", "")
    with pytest.raises(InputError, match="has been used"):
        operators.add_operator("ann", identity)
    new_ann = operators.add_operator("ann")
    operators.commit_request(new_ann, api.RevokeOperator, "administrator", "")
    for caller in (ann, operators.built_in):
        with pytest.raises(AccessDeniedError, match="is revoked"):
            operators.commit_request(caller, api.SetPause, "after")


@pytest.mark.parametrize("has_repository", [True, False])
def test_restore_from_before_a_revocation_does_not_undo_it(operators, has_repository):
    cluster, ann = operators.cluster, operators.add_operator("ann")
    backup_directory = cluster.create_backup()
    operators.commit_request(ann, api.RevokeOperator, "administrator", "")
    operators.commit_request(operators.add_operator("bo", caller=ann), api.RevokeOperator, "ann", "")
    cluster.upload_log()
    if not has_repository:
        shutil.rmtree(cluster.repository_url)
    cluster.restore_backup(backup_directory, "--take-over" if has_repository else "--fork")
    restored = Operators(cluster)
    states = {r.name: r.state for r in restored.create_authenticator().describe_operators(cluster.archive)}
    expected_states = {"ann": "revoked", "bo": "superseded"} if has_repository else {"ann": "superseded"}
    assert states == {"administrator": "active", **expected_states}
    with pytest.raises(AccessDeniedError):
        caller = restored.create_authenticator().identify_caller(ann.certificate)
        restored.commit_request(caller, api.SetPause, "after")
    restored.add_operator("ann")


@pytest.mark.parametrize(
    "identity",
    [create_operator_identity("bo"), create_authority("operator"), create_authority("fleetgrad replicas")],
)
def test_certificate_that_could_pose_as_another_is_refused(operators, identity):
    with pytest.raises(InputError, match="is not one that"):
        operators.add_operator("ann", identity)


def test_delayed_addition_does_not_undo_the_revocation_of_a_revoked_operator(tmp_path, monkeypatch):
    """members-2 (0.8.0)."""
    operators = Operators(ArchiveCluster(tmp_path, monkeypatch))
    archive, caller = operators.cluster.archive, operators.built_in
    operators.add_operator("ann")
    operators.commit_request(caller, api.RevokeOperator, "ann", "")
    certificate = create_operator_identity("ann").certificate.public_bytes(Encoding.DER)
    addition = api.AddOperator(api.WriteId(b"a" * 16, archive.head_index), "ann", Role.VIEWER, certificate, 1)
    revocation = api.RevokeOperator(api.WriteId(b"b" * 16, archive.head_index), "ann", "")
    if entry := plan_write(archive, revocation, caller=caller).entry:
        archive.append_entries([entry])
    with pytest.raises(InputError, match="would undo"):
        plan_write(archive, addition, caller=caller)
