"""The commands that any operator can run at any time, with random arguments. Some of them are invalid."""

import csv

from tests.faults.audit.campaign.system import JOB_PATH

LABEL_VALUES = {"region": ("north", "south"), "type": ("home", "home", "office", "hospital")}
BATCH_SIZE = 3
"""Devices also have the label `batch`, which few of them share, so that a revocation leaves a fleet."""
TRAINER_PREFIX = "trainer"
"""No command or fault selects these devices by name or label, so that training can always continue."""


def write_table(campaign, rows):
    path = campaign.system.directory / f"{campaign.system.create_name('table')}.csv"
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
    return path.name


def draw_labels(rng):
    return {key: rng.choice(values) for key, values in LABEL_VALUES.items()}


def draw_label_options(rng):
    labels = rng.sample(sorted(draw_labels(rng).items()), rng.choice([1, 1, 1, 2]))
    return [word for key, value in labels for word in ("--label", f"{key}={value}")]


def draw_names(campaign, rng, max_count):
    return rng.sample(campaign.list_target_names(), rng.randint(1, max_count))


def draw_version(campaign, rng):
    return rng.choice(campaign.versions) if rng.random() < 0.95 else campaign.versions[-1] + 10**6


def draw_share(campaign, rng):
    return ["rollout", "set", rng.choice([0.3, 0.7, 1, 1, 1]), *draw_share_options(rng)], {}


def draw_share_options(rng):
    selector = rng.choice([[], [], ["--keep-labels"], draw_label_options(rng), draw_label_options(rng)])
    return selector + rng.choice([[], [], [], ["--ramp-seconds", rng.choice([200, 2000, 500_000])]])


def draw_stop(campaign, rng):
    selector = rng.choice([[], draw_label_options(rng), draw_label_options(rng), draw_share_options(rng)])
    wait_options = ["--wait", rng.choice([0.5, 0.7, 0.95]), "--timeout-seconds", 3]
    return ["rollout", "set", rng.choice([0, 0, 0, 0.2]), *selector, *wait_options * (rng.random() < 0.7)], {}


def draw_ramp(campaign, rng):
    options = [*draw_label_options(rng), "--ramp-seconds", rng.choice([600, 500_000])]
    return ["rollout", "set", rng.choice([0.5, 0.9, 1]), *options], {}


def draw_promotion(campaign, rng):
    return ["rollout", "promote", draw_version(campaign, rng)], {}


def draw_canary(campaign, rng):
    return ["rollout", "canary", rng.choice([0, 0.2, 0.5, 0.5, 1])], {}


def draw_rollback(campaign, rng):
    return ["training", "rollback", draw_version(campaign, rng)], {}


def draw_pause(campaign, rng):
    return ["training", rng.choice(["pause", "resume", "resume"])], {}


def draw_job_update(campaign, rng):
    return ["training", "update", JOB_PATH, "--set", f"policy.action_std={rng.uniform(0.2, 0.4):.6f}"], {}


def draw_setting(campaign, rng):
    settings = ["lease_hours=1", "lease_hours=96", "max_version_lag=8", "max_version_lag=60"]
    return ["training", "configure", rng.choice(settings)], {}


def draw_selection(campaign, rng, action, label_options):
    names = draw_names(campaign, rng, 2) + ["unknown-device"] * (rng.random() < 0.1)
    rows = [{"name": name} for name in names]
    match rng.choice(["names", "file", "label"]):
        case "names":
            return ["agents", action, *names], {}
        case "file":
            return ["agents", action, "--file", write_table(campaign, rows)], {"rows": rows}
    return ["agents", action, *label_options], {}


def draw_revocation(campaign, rng):
    batch = campaign.device_batches[rng.choice(campaign.list_target_names())]
    return draw_selection(campaign, rng, "revoke", ["--label", f"batch={batch}"])


def draw_quarantine(campaign, rng):
    return draw_selection(campaign, rng, rng.choice(["quarantine", "release"]), draw_label_options(rng))


def draw_relabelling(campaign, rng):
    rows = [{"name": name, **draw_labels(rng)} for name in draw_names(campaign, rng, 4)]
    return ["agents", "enrol", write_table(campaign, rows)], {"rows": rows}


def draw_operator_revocation(campaign, rng):
    return ["operators", "revoke", rng.choice([*campaign.system.operator_names, "nobody"])], {}


def draw_token_replacement(campaign, rng):
    return ["keys", "replace-metrics-token"], {}


def draw_rollout_read(campaign, rng):
    wait_command = ["show", "--wait", 0.95, "--timeout-seconds", 1]
    return ["rollout", *rng.choice([["show"], wait_command, ["devices"], ["devices", "--unstopped"]])], {}


def draw_other_read(campaign, rng):
    commands = [
        ["agents", "list", "--limit", 1000],
        ["agents", "list", "--limit", 1000, *draw_label_options(rng)],
        ["agents", "suspects"],
        ["versions", "list", "--max-version", rng.choice(campaign.versions)],
        ["operators", "list"],
        ["training", "audit"],
        ["keys", "show"],
        ["cluster", "status"],
    ]
    return rng.choice(commands), {}
