// What the data says about the cluster's health. The first seven limits are those of deploy/alerts/rules.yml.

import { formatCount, formatDevices, formatDuration, formatName, formatPercent, formatTime } from "./format.js";

const MAX_REFUSED_SHARE = 0.1;
const MAX_COALITION_SHARE = 0.05;
const MAX_REFUSING_SHARE = 0.35;
const MAX_LABEL_REFUSING_SHARE = 0.5;
const MIN_REFUSING_COUNT = 3;
const MAX_RANGE_ERROR = 1;
const MAX_SIMULATOR_CORRECTION = 0.5;
const MAX_SUSPECT_SHARE = 0.02;
const CURRENT_ROUND_COUNT = 20;
/** An honest fleet shows a coalition in a single step now and then. */
const MIN_STEP_COUNT = 10;
const ROLLBACK_NOTICE_SECONDS = 3600;
const STANDARD_ERROR_COUNT = 3;
const LASTING_PAUSE = /^(operator|automatic_rollback):/;
export const HEALTHY_STATES = ["serving", "storage_only"];
const FENCE_PAUSE = /^fenced: (.*)/s;

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);
export const countOutcome = (summaries, name) => sumValues(summaries.map((summary) => summary.outcome_counts[name] ?? 0));
export const countDecided = (summaries) => sumValues(summaries.flatMap((summary) => Object.values(summary.outcome_counts)));
export const computeShare = (summaries, name) => countOutcome(summaries, name) / (countDecided(summaries) || 1);

/** Return the Wilson lower bound of a label's filtered share. One device's submissions are one observation. */
export function computeFilteredLowerBound(label) {
  const count = Math.min(countDecided([label]), label.device_count) || 1;
  const share = computeShare([label], "filtered");
  const weight = STANDARD_ERROR_COUNT ** 2 / count;
  return Math.max(share + weight / 2 - Math.sqrt(weight * (share * (1 - share) + weight / 4)), 0) / (1 + weight);
}

/** Return {version, gain} of the latest evaluation, or null if that does not describe the current policy. */
export function findCurrentGain({ status, returns, events, ...dashboard }) {
  const point = returns.at(-1);
  if (!point || dashboard.thermostat_return === null) return null;
  const isRecent = dashboard.unix_time - point.unix_time < 2 * dashboard.round_wall_seconds + 15;
  const isCurrent = point.version >= status.version || (isRecent && !events.some(({ version }) => version > point.version));
  return isCurrent ? { version: point.version, gain: point.evaluated_return - dashboard.thermostat_return } : null;
}

/** Return {version, gain} of the promoted version, or null if no device is meant to act on one. `gain` is null until it is evaluated. */
export function findStableGain({ rollout, returns, thermostat_return: thermostatReturn }) {
  const policy = rollout?.stable_policy;
  if (!policy || (policy.canary_fraction === 1 && rollout.stable_count === 0)) return null;
  const point = returns.find(({ version }) => version === policy.version || version === policy.source_version);
  return { version: policy.source_version, gain: point && thermostatReturn !== null ? point.evaluated_return - thermostatReturn : null };
}

/** Return why another cluster has replaced this one, or "". */
export function getFenceReason({ repository, pause_reason: pauseReason }) {
  return repository?.state === "fenced" ? repository.detail : (FENCE_PAUSE.exec(pauseReason)?.[1] ?? "");
}

/** Return the suspects that no operator has quarantined. */
export const listOpenSuspects = ({ agents }) => agents.filter((agent) => agent.is_suspect && !agent.is_quarantined);

export const countActivities = (counts, ...names) => sumValues(names.map((name) => counts[name] ?? 0));

/** Of the online devices that checked the latest version, return those that refused it, if they exceed `maxShare`. */
function describeRefusingShare({ online_activity_counts: counts }, maxShare) {
  const refusingCount = countActivities(counts, "older_version", "refusing");
  const totalCount = refusingCount + countActivities(counts, "latest_version");
  return refusingCount >= MIN_REFUSING_COUNT && refusingCount > maxShare * totalCount && `${formatCount(refusingCount)} of ${formatCount(totalCount)}`;
}

export const describeLabelRefusals = (label) => describeRefusingShare(label, MAX_LABEL_REFUSING_SHARE);

function describeRefusals(rollout) {
  const fleetText = describeRefusingShare(rollout, MAX_REFUSING_SHARE);
  const labelTexts = rollout.labels.filter(describeLabelRefusals).map((label) => `${describeLabelRefusals(label)} with ${label.key}=${label.value}`);
  const texts = [fleetText && `${fleetText} in the fleet`, ...labelTexts.slice(0, 3)].filter(Boolean);
  return texts.length > 0 && `Online devices refuse the latest version after their own check: ${texts.join(", ")}.`;
}

function describeDeviceCount(count, presumedCount, { incomplete_replicas: replicaNames }) {
  if (presumedCount === 0 && replicaNames.length === 0) return `${formatCount(count)}.`;
  const cause = replicaNames.length > 0 ? `The latest records of ${replicaNames.join(", ")} have not arrived` : "Records were lost in a crash, a restore or an upgrade";
  return `at most ${formatCount(count)}. ${cause}, so this upper bound includes ${formatCount(presumedCount)} without a recorded lease.`;
}

function describeAbsence({ has_quorum: hasQuorum, active_count: activeCount, ...status }) {
  if (status.enrolled_count === status.revoked_count) return "No device is enrolled. Run “fleetgrad agents enrol”.";
  return hasQuorum && activeCount === 0 && "No device has sent a gradient in the last window.";
}

/**
 * A paused round decides only stale submissions, and leaves the others pending.
 * A version that no round created makes every gradient in flight stale, for at most the lag limit.
 */
function describeStaleness({ status, ...dashboard }, recentRounds) {
  const rounds = recentRounds.filter((round) => !LASTING_PAUSE.test(round.pause_reason));
  const pendingCount = status.pause_reason ? sumValues(status.replicas.map((replica) => replica.pending_agent_count)) : 0;
  const staleShare = countOutcome(rounds, "stale") / (countDecided(rounds) + pendingCount || 1);
  if (staleShare <= MAX_REFUSED_SHARE) return "";
  const minTime = rounds[0].unix_time - dashboard.version_lag_limit * dashboard.round_wall_seconds;
  const event = dashboard.events.find(({ version, unix_time: time }) => version && time >= minTime);
  const cause = event && ` This is expected for a while after the ${event.action} at ${formatTime(event.unix_time)}.`;
  return `${formatPercent(staleShare)} of recent submissions were too old to apply.${cause ?? ""}`;
}

/** Return the coverage that a step shows, as `training coverage` names it, or "" for a step without a calibration. */
export function getCoverage(step) {
  if (step?.range_error > MAX_RANGE_ERROR) return "ranges off";
  if (step?.simulator_correction > MAX_SIMULATOR_CORRECTION) return "model error";
  return Number.isFinite(step?.range_error) ? "covered" : "";
}

function describeCoverage({ rounds }) {
  const step = rounds.findLast((round) => round.version);
  const cause = {
    "ranges off": `The fleet has moved the simulator out of these ranges: ${step?.off_ranges.join(", ")}.`,
    "model error": "The fleet overrules the simulator, and no range explains why.",
  }[getCoverage(step)];
  return cause && `${cause} The lower margin applies. See “fleetgrad training coverage”.`;
}

function describeAttack(status, rounds, suspects) {
  const filteredShare = computeShare(rounds, "filtered");
  const suspectCount = suspects?.suspect_count ?? 0;
  const hasManySuspects = suspectCount > MAX_SUSPECT_SHARE * status.active_count;
  const steps = rounds.filter((round) => round.version);
  const coalitionShare = sumValues(steps.map((round) => round.coalition_fraction)) / Math.max(steps.length, MIN_STEP_COUNT);
  const sentences = [
    filteredShare > MAX_REFUSED_SHARE && `The filter refused ${formatPercent(filteredShare)} of recent submissions.`,
    coalitionShare > MAX_COALITION_SHARE && `${formatPercent(coalitionShare)} of recent submissions lost their weight as a coalition.`,
  ].filter(Boolean);
  if (hasManySuspects || (suspectCount > 0 && sentences.length > 0)) {
    sentences.push(`Suspects: ${formatDevices(listOpenSuspects(suspects), suspectCount)}.`);
  }
  return sentences.join(" ");
}

function describeNegativeGains(dashboard) {
  const [newest, stable] = [findCurrentGain(dashboard), findStableGain(dashboard)];
  return [
    stable?.gain < 0 && `The stable policy, version ${formatCount(stable.version)}, is worse than the thermostat.`,
    newest?.gain < 0 && `Version ${formatCount(newest.version)} is worse than the thermostat.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function describeFence(reason) {
  const consequence = "This is permanent: this cluster grants no lease and accepts no change, and its counts of devices are obsolete.";
  return `Another cluster has taken over: ${reason}. ${consequence} Stop it, and open the dashboard of the other cluster.`;
}

/** Return every problem as {label, color, notice}, the most severe first. `suspects` may be null. */
export function listProblems(dashboard, suspects) {
  const { status, rollout, round_overdue_seconds: overdueSeconds } = dashboard;
  const rounds = dashboard.rounds.slice(-CURRENT_ROUND_COUNT);
  const isStalled = status.has_quorum && overdueSeconds > 5;
  const failedNames = status.replicas
    .filter(({ state, detail }) => !HEALTHY_STATES.includes(state) || detail)
    .map(({ name, state, detail }) => `${name} (${HEALTHY_STATES.includes(state) ? detail : formatName(state)})`);
  const failureText = failedNames.length > 0 ? `Not fully serving: ${failedNames.join(", ")}.` : "";
  const rollback = dashboard.events.find((event) => event.is_automatic && dashboard.unix_time - event.unix_time < ROLLBACK_NOTICE_SECONDS);
  const fenceReason = getFenceReason(status);
  const unstoppedCount = rollout?.unstopped_count ?? 0;
  // A share's fraction is its ramp's target, so only the count shows who is in the rollout now.
  const isUndeployed = rollout?.device_count > 0 && rollout.acting_count === 0 && rollout.ramps.length === 0;
  return [
    ["Fenced", "red", fenceReason && describeFence(fenceReason)],
    ["No quorum", "red", !status.has_quorum && `Agents are refused, and this page shows the last state of one replica. ${failureText}`],
    ["No repository", "red", !fenceReason && status.repository?.detail && `No change can be confirmed: ${status.repository.detail}.`],
    ["Stalled", "red", isStalled && `The open round was due ${formatDuration(overdueSeconds)} ago.`],
    ["Automatic rollback", "red", rollback && `At ${formatTime(rollback.unix_time)} the learner restored ${rollback.details}`],
    ["Attack or fault", "red", describeAttack(status, rounds, suspects)],
    ["Policy refused", "red", rollout && describeRefusals(rollout)],
    ["Paused", "amber", !fenceReason && status.pause_reason && `No version is being committed. ${status.pause_reason}`],
    ["Degraded", "amber", status.has_quorum && failureText],
    ["Below thermostat", "amber", describeNegativeGains(dashboard)],
    ["Not covered", "amber", describeCoverage(dashboard)],
    ["Late gradients", "amber", describeStaleness(dashboard, rounds)],
    ["No devices", "amber", describeAbsence(status)],
    ["Devices unknown", "amber", status.has_quorum && !rollout && "The devices have not been counted since the last change, so any of them may act."],
    ["Not stopped", "amber", unstoppedCount > 0 && `Devices that may still act outside the rollout: ${describeDeviceCount(unstoppedCount, rollout.presumed_unstopped_count, rollout)} “fleetgrad rollout devices --unstopped” lists them.`],
    ["Rollback pending", "amber", rollout?.rolled_back_count > 0 && `Devices that lack the last rollback, and may still act on a rolled-back version: ${describeDeviceCount(rollout.rolled_back_count, rollout.presumed_rolled_back_count, rollout)}`],
    ["Not deployed", "amber", !fenceReason && isUndeployed && "No device is in the rollout. The gain below is only simulated."],
  ]
    .filter(([, , notice]) => notice)
    .map(([label, color, notice]) => ({ label, color, notice }));
}
