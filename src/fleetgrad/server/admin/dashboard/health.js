// What the data says about the cluster's health. The first two limits are those of deploy/alerts/rules.yml.

import { formatCount, formatDevices, formatDuration, formatPercent, formatTime } from "./format.js";

const MAX_REFUSED_SHARE = 0.1;
const MAX_COALITION_SHARE = 0.05;
const MAX_SUSPECT_SHARE = 0.02;
const CURRENT_ROUND_COUNT = 20;
/** An honest fleet shows a coalition in a single step now and then. */
const MIN_STEP_COUNT = 10;
const ROLLBACK_NOTICE_SECONDS = 3600;
const STANDARD_ERROR_COUNT = 3;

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

function describeAttack(status, rounds, suspects) {
  const filteredShare = computeShare(rounds, "filtered");
  const suspectCount = suspects?.suspect_count ?? 0;
  const hasManySuspects = suspectCount > MAX_SUSPECT_SHARE * (status.enrolled_count - status.revoked_count);
  const steps = rounds.filter((round) => round.version);
  const coalitionShare = sumValues(steps.map((round) => round.coalition_fraction)) / Math.max(steps.length, MIN_STEP_COUNT);
  const sentences = [
    filteredShare > MAX_REFUSED_SHARE && `The filter refused ${formatPercent(filteredShare)} of recent submissions.`,
    coalitionShare > MAX_COALITION_SHARE && `${formatPercent(coalitionShare)} of recent submissions lost their weight as a coalition.`,
  ].filter(Boolean);
  if (hasManySuspects || (suspectCount > 0 && sentences.length > 0)) {
    sentences.push(`Suspects: ${formatDevices(suspects.agents.filter((agent) => agent.is_suspect), suspectCount)}.`);
  }
  return sentences.join(" ");
}

/** Return every problem as {label, color, notice}, the most severe first. `suspects` may be null. */
export function listProblems(dashboard, suspects) {
  const { status, round_overdue_seconds: overdueSeconds } = dashboard;
  const rounds = dashboard.rounds.slice(-CURRENT_ROUND_COUNT);
  const staleShare = computeShare(rounds, "stale");
  const isStalled = status.has_quorum && overdueSeconds > 5;
  const failedNames = status.replicas.filter(({ state, detail }) => state !== "serving" || detail).map(({ name }) => name);
  const rollback = dashboard.events.find((event) => event.is_automatic && dashboard.unix_time - event.unix_time < ROLLBACK_NOTICE_SECONDS);
  const evaluation = findCurrentGain(dashboard);
  return [
    ["No quorum", "red", !status.has_quorum && "Agents are refused, and this page shows the last state of one replica."],
    ["Stalled", "red", isStalled && `The open round was due ${formatDuration(overdueSeconds)} ago.`],
    ["Automatic rollback", "red", rollback && `At ${formatTime(rollback.unix_time)} the learner restored ${rollback.details}`],
    ["Attack or fault", "red", describeAttack(status, rounds, suspects)],
    ["Paused", "amber", status.pause_reason && `No version is being committed. ${status.pause_reason}`],
    ["Degraded", "amber", status.has_quorum && failedNames.length > 0 && `Not fully serving: ${failedNames.join(", ")}.`],
    ["Below thermostat", "amber", evaluation?.gain < 0 && `Version ${formatCount(evaluation.version)} is worse than the thermostat.`],
    ["Late gradients", "amber", staleShare > MAX_REFUSED_SHARE && `${formatPercent(staleShare)} of recent submissions were too old to apply.`],
  ]
    .filter(([, , notice]) => notice)
    .map(([label, color, notice]) => ({ label, color, notice }));
}
