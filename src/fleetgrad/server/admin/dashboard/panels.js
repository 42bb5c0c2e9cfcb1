// The figures, charts and tables of a `documents.Dashboard` and of `documents.Suspects`.

import { drawLineChart, drawStackedBars } from "./charts.js";
import { createCaptioned, createElement, drawPlaceholder, drawTable, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDate, formatDevices, formatDuration, formatName, formatPercent, formatTime } from "./format.js";
import {
  computeFilteredLowerBound,
  computeShare,
  countActivities,
  countDecided,
  countOutcome,
  describeLabelRefusals,
  findCurrentGain,
  findStableGain,
  getCoverage,
  getFenceReason,
  HEALTHY_STATES,
  listOpenSuspects,
  sumValues,
} from "./health.js";

const MAX_TRAFFIC_SAMPLES = 150;
const TRAFFIC_AVERAGE_SAMPLES = 15;
const VERSION_ROW_COUNT = 7;
const OUTCOMES = [
  { name: "applied", color: "blue" },
  { name: "filtered", color: "red" },
  { name: "stale", color: "amber" },
  { name: "superseded", color: "violet" },
  { name: "quarantined", color: "grey" },
  { name: "malformed", color: "pink" },
];
const ACTIVITY_HEADINGS = {
  stable: "Stable policy",
  latest_version: "Latest version",
  older_version: "Older version",
  starting: "Starting",
  refusing: "Refusing",
  overridden: "Overridden",
  faulty: "Faulty",
  off: "Off",
  unknown: "Unknown",
};
const EVENT_MARKERS = {
  rollback: { name: "rollback", color: "red" },
  restore: { name: "restore", color: "red" },
  update: { name: "job update", color: "violet" },
  rollout: { name: "rollout", color: "amber" },
};

const trafficSamples = [];

const countOutcomes = (summary, outcomes) => outcomes.map(({ name }) => countOutcome([summary], name));
/** Return [applied, filtered, stale] as `versions list` counts them: a quarantine's refusals are filtered too. */
const countCommittedOutcomes = (round) =>
  [["applied"], ["filtered", "quarantined"], ["stale"]].map((names) => sumValues(names.map((name) => countOutcome([round], name))));
const createLabel = ({ key, value }, color) => createElement("span", color, createElement("span", "muted", `${key} `), value);
const formatAction = ({ action, is_automatic: isAutomatic }) => (isAutomatic ? "automatic " : "") + (EVENT_MARKERS[action]?.name ?? action);

function describeRounds(rounds) {
  const versions = rounds.filter((round) => round.version).map((round) => formatCount(round.version));
  return versions.length > 0 ? `versions ${versions[0]} to ${versions.at(-1)}` : `the last ${rounds.length} rounds`;
}

/** Divide the bytes by the agent-hours of the same samples, since the number of agents changes. */
function formatAgentTraffic(timeScale) {
  const byteCount = sumValues(trafficSamples.map(({ received, sent, seconds }) => (received + sent) * seconds));
  const agentHours = (sumValues(trafficSamples.map(({ activeCount, seconds }) => activeCount * seconds)) * timeScale) / 3600;
  return agentHours > 0 && trafficSamples.at(-1).activeCount > 0 ? `${(byteCount / 1000 / agentHours).toFixed(0)} KB` : "–";
}

/** A device that got its lease after it reported "off" acts before it reports again. One on a promoted version reports "latest_version". */
function getCurrentActivities({ activity_counts: counts, starting_count: starting, stable_count: stable }) {
  return { ...counts, starting, stable, off: (counts.off ?? 0) - starting, latest_version: (counts.latest_version ?? 0) - stable };
}

/** A replica of release 0.7.0 leaves `permitted_count` at 0. */
const countPermitted = (counts) => Math.max(counts.permitted_count, counts.acting_count, counts.unstopped_count ?? 0);

/** After a loss of records, an unknown device may have been acting, so the value is a range. */
function describeActingDevices(rollout) {
  const counts = getCurrentActivities(rollout);
  const suffix = counts.unknown ? `, ${formatCount(counts.unknown)} unknown` : "";
  const minCount = countActivities(counts, "stable", "latest_version", "older_version", "starting");
  const presumedCount = Math.max(rollout.presumed_unstopped_count, rollout.presumed_rolled_back_count);
  const maxCount = minCount + Math.min(counts.unknown ?? 0, presumedCount);
  return [formatCount(minCount) + (maxCount > minCount ? ` to ${formatCount(maxCount)}` : ""), `${formatCount(countPermitted(rollout))} may act${suffix}`];
}

const formatGain = (gain) => (gain === null ? "–" : `${gain < 0 ? "−" : "+"}${Math.abs(gain).toFixed(2)}`);

/** Return [value, caption]. With a promoted version the value is its gain, because only the canary follows the newest. */
function describeGain(dashboard) {
  const newest = findCurrentGain(dashboard) ?? { version: dashboard.status.version, gain: null };
  const stable = findStableGain(dashboard);
  const { version, gain } = stable ?? newest;
  const caption = `version ${formatCount(version)}${gain === null ? " is not evaluated yet" : ""}`;
  return [formatGain(gain), stable ? `stable ${caption}; newest ${formatGain(newest.gain)}` : caption];
}

function drawFigures(dashboard) {
  const { status, rounds, rollout } = dashboard;
  const checkedStep = rounds.findLast((round) => round.version && Number.isFinite(round.loss_bound));
  const figures = [
    ["Version", formatCount(status.version), `round ${formatCount(status.round_index)} is open`],
    ["Commit age", formatDuration(status.commit_age_seconds), `rounds of ${formatDuration(dashboard.round_wall_seconds)}`],
    ["Simulated gain", ...describeGain(dashboard)],
    ["Loss bound", checkedStep ? formatPercent(Math.max(checkedStep.loss_bound, 0)) : "–", checkedStep ? `version ${formatCount(checkedStep.version - 1)}` : "no recent check"],
    ["Acting devices", ...(rollout ? describeActingDevices(rollout) : ["–", "not reported"])],
    ["Active agents", formatCount(status.active_count), `of ${formatCount(status.enrolled_count - status.revoked_count)} enrolled`],
    ["Acceptance", countDecided(rounds) ? formatPercent(computeShare(rounds, "applied")) : "–", describeRounds(rounds)],
    ["Traffic", formatAgentTraffic(dashboard.time_scale), "per active agent-hour"],
  ];
  updateChildren(
    getElement("figures"),
    ...figures.map(([title, value, caption]) =>
      createElement(
        "div",
        "card",
        createElement("span", "muted", title),
        createElement("strong", value.length > 11 ? "longest" : value.length > 7 ? "long" : "", value),
        createElement("span", "muted", caption),
      ),
    ),
  );
}

function drawReturns({ returns, events, thermostat_return: thermostatReturn }) {
  const container = getElement("return-chart");
  if (returns.length === 0) return drawPlaceholder(container, "No version is evaluated yet");
  const points = returns.map(({ unix_time: time, evaluated_return: value, version }) => [
    time,
    value,
    `version ${version}: ${value.toFixed(3)}`,
  ]);
  drawLineChart(container, {
    description: "Evaluated return over time",
    series: [{ name: `version ${formatCount(returns.at(-1).version)}: ${points.at(-1)[1].toFixed(2)}`, color: "blue", points }],
    reference: { name: `thermostat: ${thermostatReturn.toFixed(2)}`, color: "grey", value: thermostatReturn },
    markers: events
      .filter(({ action, unix_time: time }) => action in EVENT_MARKERS && time >= points[0][0])
      .map((event) => ({ ...EVENT_MARKERS[event.action], x: event.unix_time, tooltip: `${formatAction(event)}: ${event.details}` })),
    formatX: points.at(-1)[0] - points[0][0] > 2 * 86400 ? formatDate : formatTime,
  });
}

function getReplicaColor({ state, detail }, status) {
  if (state === "unreachable" || state === "no_quorum" || getFenceReason(status)) return "red";
  return HEALTHY_STATES.includes(state) && !detail && status.has_quorum ? "green" : "amber";
}

function describeRole({ name, state }, status) {
  if (state === "unreachable") return "does not answer";
  if (getFenceReason(status)) return "fenced";
  if (state === "storage_only") return "storage only";
  if (state !== "serving") return "not fully serving";
  return name === status.leader ? "active learner" : "standby";
}

function drawReplicas({ status }) {
  const rows = status.replicas.map((replica) => [
    replica.name,
    createCaptioned(replica.name, replica.detail || describeRole(replica, status)),
    createElement("span", `badge ${getReplicaColor(replica, status)}`, formatName(replica.state)),
    replica.lag_entries === null ? "–" : formatCount(replica.lag_entries),
    formatCount(replica.pending_agent_count),
  ]);
  drawTable(getElement("replicas"), ["Replica", "State", "Lag", "Pending"], rows);
}

function drawOutcomes({ rounds }) {
  const container = getElement("outcome-chart");
  if (rounds.length === 0) return drawPlaceholder(container, "No round has closed yet");
  const bars = rounds.map((round) => {
    const values = countOutcomes(round, OUTCOMES);
    const counts = OUTCOMES.map(({ name }, index) => `${values[index]} ${name}`).join(", ");
    return { values, isShaded: !round.version, tooltip: `round ${round.round_index}: ${round.pause_reason || counts}` };
  });
  const formatX = (index) => `round ${formatCount(rounds[index].round_index)}`;
  drawStackedBars(container, { description: "Outcomes per round", legend: OUTCOMES, bars, formatX });
}

function drawVersions({ rounds, events, version_lag_limit: lagLimit }) {
  const steps = rounds.filter((round) => round.version);
  // An event from before `rounds` would follow versions that are not listed.
  const recentEvents = events.filter((event) => event.version && event.unix_time >= (rounds[0]?.unix_time ?? 0));
  const rows = [
    ...steps.map((round) => [
      round,
      formatCount(round.version),
      [...countCommittedOutcomes(round).map(formatCount), formatPercent(round.coalition_fraction), getCoverage(round) || "–"],
    ]),
    ...recentEvents.map((event) => [event, createCaptioned(formatCount(event.version), `${formatAction(event)}: ${event.details}`), Array(5).fill("–")]),
  ]
    .map(([{ version, unix_time: time }, title, counts]) => [version, title, formatTime(time), ...counts])
    .sort(([first], [second]) => second - first)
    .slice(0, VERSION_ROW_COUNT);
  const headings = ["Version", "Committed", "Applied", "Filtered", "Stale", "In a coalition", "Simulator"];
  const placeholder = "No version in recent rounds";
  drawTable(getElement("versions"), headings, rows, placeholder);
  if (steps.length === 0) return drawPlaceholder(getElement("lag-chart"), placeholder);
  const listPoints = (field) => steps.map((round) => [round.round_index, round[field], `version ${round.version}: ${round[field]}`]);
  drawLineChart(getElement("lag-chart"), {
    description: "Version lag per round",
    series: [
      { name: "median", color: "blue", points: listPoints("median_version_lag") },
      { name: "maximum", color: "violet", points: listPoints("max_version_lag") },
    ],
    reference: { name: `limit ${lagLimit}`, color: "grey", value: lagLimit },
    includesZero: true,
    formatX: (x) => `round ${formatCount(Math.round(x))}`,
  });
}

function drawEvents({ events }) {
  const rows = events.map((event) => [
    event.index,
    createCaptioned(formatAction(event), event.details),
    createCaptioned(formatTime(event.unix_time), formatDate(event.unix_time)),
  ]);
  drawTable(getElement("events"), ["Change", "Committed"], rows, "No change is reported");
}

const countStopped = (stop) => stop.stopped_count + stop.offline_stopped_count;
const countPending = (stop) => stop.online_unstopped_count + stop.offline_unstopped_count + stop.scheduled_count;

/** The bar also counts the offline devices, so it is full only when none may act. */
function createStopProgress(stop, unixTime) {
  const onlineCount = stop.stopped_count + stop.online_unstopped_count + stop.scheduled_count;
  const bar = createElement("progress", "");
  bar.setAttribute("value", countStopped(stop) / (countStopped(stop) + countPending(stop) + stop.resumed_count));
  const progress = onlineCount ? `${formatCount(stop.stopped_count)} of ${formatCount(onlineCount)} online devices have stopped` : "None of its devices is online";
  const texts = [
    `${progress}, ${formatDuration(Math.max(unixTime - stop.unix_time, 0))} after the command.`,
    stop.scheduled_count && `The ramp has yet to reach ${formatCount(stop.scheduled_count)}.`,
    stop.offline_unstopped_count && `Offline devices that may still act: ${formatCount(stop.offline_unstopped_count)}.`,
    stop.resumed_count && `A later command lets ${formatCount(stop.resumed_count)} act.`,
  ];
  return [bar, createElement("p", "", texts.filter(Boolean).join(" "))];
}

/** A rollback, a revocation or a lower share leaves devices that act, so only a fleet without any has stopped. */
function describeCompleteStop(rollout) {
  const { stop } = rollout;
  const command = `the command of ${formatDate(stop.unix_time)}, ${formatTime(stop.unix_time)}`;
  const acknowledgements = `Devices that have acknowledged ${command}: ${formatCount(countStopped(stop))}.`;
  const permittedCount = countPermitted(rollout);
  if (permittedCount === 0) return `All devices have stopped. ${acknowledgements}`;
  return `${acknowledgements} None is outstanding. Devices that may act now: ${formatCount(permittedCount)}.`;
}

/** The card shows the running ramps, and the last stop until a later command undoes it or its leases expire. */
function drawStop({ rollout, events, unix_time: unixTime }) {
  const stop = rollout?.stop;
  const lines = (rollout?.ramps ?? []).map(({ labels, fraction, progress, ramp_seconds: seconds }) => {
    const scope = Object.entries(labels).map((label) => label.join("=")).join(", ") || "the fleet";
    return createElement("p", "", `The ramp of ${scope} to ${formatPercent(fraction)} over ${formatDuration(seconds)} is at ${formatPercent(progress)}.`);
  });
  let title = "Ramp in progress";
  if (stop && countPending(stop) > 0) {
    title = events.some(({ index, action }) => index === stop.entry_index && action === "rollback") ? "Rollback in progress" : "Stop in progress";
    lines.unshift(...createStopProgress(stop, unixTime));
  } else if (stop && lines.length === 0 && countStopped(stop) > 0 && stop.resumed_count === 0) {
    title = countPermitted(rollout) === 0 ? "Stop complete" : "Last stop or rollback";
    lines.push(createElement("p", "", describeCompleteStop(rollout)));
  }
  getElement("stop-card").hidden = lines.length === 0;
  updateChildren(getElement("stop-title"), new Text(title));
  updateChildren(getElement("stop"), ...lines);
}

function describeStablePolicy(policy) {
  if (!policy) return "No version is promoted, so acting devices follow the newest.";
  return [
    `Stable: the weights of version ${formatCount(policy.source_version)}, on ${formatCount(policy.stable_count)} devices.`,
    `Canary of ${formatPercent(policy.canary_fraction)}: the newest version, on ${formatCount(policy.canary_count)}.`,
    policy.switching_count && `Downloading the stable policy: ${formatCount(policy.switching_count)}.`,
    policy.unreported_count && `No request since the change: ${formatCount(policy.unreported_count)}.`,
    policy.unsupported_count && `On their fallback, because their firmware cannot hold a policy: ${formatCount(policy.unsupported_count)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

function drawActivities({ rollout }) {
  updateChildren(getElement("stable-policy"), new Text(rollout ? describeStablePolicy(rollout.stable_policy) : ""));
  const names = Object.keys(ACTIVITY_HEADINGS).filter((name) => name !== "stable" || rollout?.stable_policy || rollout?.stable_count);
  const createRow = (key, title, counts) => [
    key,
    title,
    ...[countPermitted(counts), ...names.map((name) => countActivities(getCurrentActivities(counts), name))].map(formatCount),
  ];
  const labelRows = (rollout?.labels ?? [])
    .map((label) => [label, Boolean(describeLabelRefusals(label))])
    .sort(([, first], [, second]) => second - first)
    .map(([label, isRefusing]) => createRow(`${label.key}=${label.value}`, createLabel(label, isRefusing ? "red" : ""), label));
  const rows = rollout?.device_count || rollout?.unstopped_count ? [createRow("", "All devices", rollout), ...labelRows] : [];
  drawTable(getElement("activities"), ["Group", "May act", ...names.map((name) => ACTIVITY_HEADINGS[name])], rows, "No device is reported");
  const releaseRows = Object.entries(rollout?.release_counts ?? {}).map(([release, count]) => [release, release, formatCount(count)]);
  drawTable(getElement("releases"), ["Release", "Devices"], releaseRows, "No device is reported");
}

function drawLabels({ labels, rounds }) {
  const fleetShare = computeShare(rounds, "filtered");
  const rows = labels
    .map((label) => [label, computeFilteredLowerBound(label)])
    .sort(([, first], [, second]) => second - first)
    .map(([label, lowerBound]) => [
      `${label.key}=${label.value}`,
      createLabel(label),
      createElement("span", lowerBound > fleetShare ? "badge red" : "", formatPercent(lowerBound)),
      ...["filtered", "stale"].map((name) => formatPercent(computeShare([label], name))),
      ...[countDecided([label]), label.device_count].map(formatCount),
    ]);
  const headings = ["Label", "Filtered at least", "Filtered", "Stale", "Submissions", "Devices"];
  drawTable(getElement("labels"), headings, rows, "No label is shared by five or more devices");
  updateChildren(getElement("label-rounds"), new Text(describeRounds(rounds)));
}

export function drawSuspects(suspects) {
  const container = getElement("suspects");
  const groups = [
    ["Sensor faults", suspects?.sensor_faults.map(({ name, reason }) => ({ name: `${name} (${formatName(reason)})` })), suspects?.sensor_fault_count],
    ["Underperforming under the policy", suspects?.underperforming, suspects?.underperforming_count],
    ["Silent", suspects?.silent, suspects?.silent_count],
  ].filter(([, , count]) => count);
  const lines = groups.map(([title, devices, count]) => createElement("p", "", `${title}: ${formatDevices(devices, count)}`));
  updateChildren(getElement("device-faults"), ...lines);
  getElement("device-faults-card").hidden = lines.length === 0;
  if (!suspects) return drawPlaceholder(container, "No replica has supplied the list");
  const rows = listOpenSuspects(suspects).map((agent) => [
    agent.name,
    createCaptioned(agent.name, [agent.evidence, ...Object.entries(agent.labels).map((label) => label.join("="))].join(" · ")),
    agent.score.toFixed(1),
    `${formatCount(agent.refused_count)} of ${formatCount(agent.submission_count)}`,
  ]);
  const headings = [`Device (${rows.length} of ${formatCount(suspects.suspect_count)})`, "Score", "Refused"];
  drawTable(container, headings, rows, "No device has significant evidence against it. That does not rule out an attack");
}

function drawRequests({ traffic }) {
  const counts = new Map();
  for (const [result, count] of traffic.flatMap((worker) => Object.entries(worker.request_counts))) {
    counts.set(result, (counts.get(result) ?? 0) + count);
  }
  const totalCount = sumValues([...counts.values()]);
  const rows = [...counts]
    .sort((first, second) => second[1] - first[1])
    .map(([result, count]) => [result, formatName(result.replace("_", ": ")), formatCount(count), formatPercent(count / totalCount)]);
  drawTable(getElement("requests"), ["Result", "Requests", "Share"], rows, "No agent has connected yet");
}

/** Difference each worker's totals, so that a restarted or unreachable worker causes no spike. */
export function recordTraffic({ traffic: workers, status }, { traffic: previousWorkers }, elapsedSeconds) {
  if (elapsedSeconds <= 0) return;
  const computeRate = (field) =>
    sumValues(
      workers.map((worker) => {
        const previous = previousWorkers.find(({ name }) => name === worker.name) ?? worker;
        return Math.max(worker[field] - previous[field], 0) / elapsedSeconds;
      }),
    );
  trafficSamples.push({
    time: Date.now() / 1000,
    seconds: elapsedSeconds,
    activeCount: status.active_count,
    received: computeRate("bytes_received"),
    sent: computeRate("bytes_sent"),
  });
  if (trafficSamples.length > MAX_TRAFFIC_SAMPLES) trafficSamples.shift();
}

function drawTraffic() {
  const container = getElement("traffic-chart");
  if (trafficSamples.length === 0) return drawPlaceholder(container, "Measuring");
  // Agents send just before a round closes, so single samples alternate between bursts and silence.
  const listPoints = (field) =>
    trafficSamples.map(({ time }, index) => {
      const samples = trafficSamples.slice(Math.max(index + 1 - TRAFFIC_AVERAGE_SAMPLES, 0), index + 1);
      const rate = Math.round(sumValues(samples.map((sample) => sample[field])) / samples.length);
      return [time, rate, `${formatCount(rate)} bytes per second`];
    });
  drawLineChart(container, {
    description: "Agent traffic over time",
    series: [
      { name: "from agents", color: "blue", points: listPoints("received") },
      { name: "to agents", color: "green", points: listPoints("sent") },
    ],
    includesZero: true,
    formatX: formatTime,
  });
}

export function drawPanels(dashboard) {
  const panels = [drawFigures, drawStop, drawReturns, drawReplicas, drawActivities, drawOutcomes, drawVersions, drawEvents, drawLabels, drawRequests, drawTraffic];
  for (const drawPanel of panels) drawPanel(dashboard);
}
