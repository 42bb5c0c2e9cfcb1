// Polls the proxy for a `documents.Dashboard`, and draws it.

import { createElement, drawLineChart, drawPlaceholder, drawStackedBars, drawTable } from "./charts.js";

const POLL_MILLISECONDS = 2000;
const MAX_TRAFFIC_SAMPLES = 150;
const TRAFFIC_AVERAGE_SAMPLES = 15;
const VERSION_ROW_COUNT = 7;
const OUTCOMES = [
  { name: "applied", color: "blue" },
  { name: "filtered", color: "red" },
  { name: "stale", color: "amber" },
  { name: "superseded", color: "violet" },
];
const REFUSALS = OUTCOMES.slice(1);
const REPLICA_COLORS = { serving: "green", unreachable: "red", no_quorum: "red" };

const trafficSamples = [];
let latestDashboard = null;
let latestPollTime = 0;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const countOutcomes = (summary, outcomes) => outcomes.map(({ name }) => summary.outcome_counts[name] ?? 0);
const formatCount = (count) => count.toLocaleString("en");
const formatPercent = (share) => `${(100 * share).toFixed(1)}%`;
const formatName = (identifier) => identifier.replaceAll("_", " ");
const formatTime = (unixTime) => new Date(unixTime * 1000).toLocaleTimeString("en-GB");
const formatDate = (unixTime) => new Date(unixTime * 1000).toLocaleDateString("en-GB", { dateStyle: "medium" });

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

function drawState(label, color, notice) {
  Object.assign(getElement("state"), { textContent: label, className: `badge ${color}` });
  Object.assign(getElement("notice"), { textContent: notice, className: color, hidden: !notice });
}

function drawClusterState({ status, round_overdue_seconds: overdueSeconds, round_wall_seconds: roundSeconds }) {
  const failedNames = status.replicas.filter(({ state }) => state !== "serving").map(({ name }) => name);
  if (!status.has_quorum) {
    drawState("No quorum", "red", "Agents are refused, and this page shows the last state of one replica.");
  } else if (overdueSeconds > Math.max(roundSeconds, 5)) {
    drawState("Stalled", "red", `The open round was due ${formatDuration(overdueSeconds)} ago.`);
  } else if (status.pause_reason) {
    drawState("Paused", "amber", `No version is being committed. ${status.pause_reason}`);
  } else if (failedNames.length > 0) {
    drawState("Degraded", "amber", `Training continues. Not fully serving: ${failedNames.join(", ")}.`);
  } else {
    drawState("Training", "green", "");
  }
}

function drawFigures({ status, returns, thermostat_return: thermostatReturn, rounds, ...dashboard }) {
  const gain = returns.length > 0 ? returns.at(-1).evaluated_return - thermostatReturn : null;
  const decidedCount = sumValues(rounds.flatMap((round) => countOutcomes(round, OUTCOMES)));
  const appliedCount = sumValues(rounds.map((round) => round.outcome_counts.applied ?? 0));
  const bytesPerSecond = sumValues(trafficSamples.map(({ received, sent }) => received + sent)) / trafficSamples.length;
  const kilobytesPerHour = (bytesPerSecond * 3.6) / dashboard.time_scale / status.active_count;
  const figures = [
    ["Version", formatCount(status.version), `round ${formatCount(status.round_index)} is open`],
    ["Commit age", formatDuration(status.commit_age_seconds), `rounds of ${formatDuration(dashboard.round_wall_seconds)}`],
    ["Gain in return", gain === null ? "–" : `${gain < 0 ? "−" : "+"}${Math.abs(gain).toFixed(2)}`, "over the thermostat"],
    ["Active agents", formatCount(status.active_count), `of ${formatCount(status.enrolled_count - status.revoked_count)} enrolled`],
    ["Acceptance", decidedCount ? formatPercent(appliedCount / decidedCount) : "–", `over ${rounds.length} rounds`],
    ["Traffic", Number.isFinite(kilobytesPerHour) ? `${kilobytesPerHour.toFixed(0)} KB` : "–", "per active agent-hour"],
  ];
  getElement("figures").replaceChildren(
    ...figures.map(([title, value, caption]) =>
      createElement(
        "div",
        "card",
        createElement("span", "muted", title),
        createElement("strong", value.length > 10 ? "long" : "", value),
        createElement("span", "muted", caption),
      ),
    ),
  );
}

function drawReturns({ returns, thermostat_return: thermostatReturn }) {
  const container = getElement("return-chart");
  if (returns.length === 0) return drawPlaceholder(container, "Evaluating the policy");
  const points = returns.map(({ unix_time: time, evaluated_return: value, version }) => [
    time,
    value,
    `version ${version}: ${value.toFixed(3)}`,
  ]);
  drawLineChart(container, {
    description: "Evaluated return over time",
    series: [{ name: `policy ${points.at(-1)[1].toFixed(2)}`, color: "blue", points }],
    reference: { name: `thermostat ${thermostatReturn.toFixed(2)}`, color: "grey", value: thermostatReturn },
    formatX: points.at(-1)[0] - points[0][0] > 2 * 86400 ? formatDate : formatTime,
  });
}

function drawReplicas({ status }) {
  const rows = status.replicas.map((replica) => [
    createElement(
      "div",
      "",
      replica.name,
      createElement("div", "muted", replica.detail || (replica.name === status.leader ? "active learner" : "standby")),
    ),
    createElement("span", `badge ${REPLICA_COLORS[replica.state] ?? "amber"}`, formatName(replica.state)),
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

function drawVersions({ rounds, version_lag_limit: lagLimit }) {
  const steps = rounds.filter((round) => round.version);
  const rows = steps.slice(-VERSION_ROW_COUNT).reverse().map((round) => [
    formatCount(round.version),
    formatTime(round.unix_time),
    ...[...countOutcomes(round, OUTCOMES.slice(0, 3)), round.adversary_bound].map(formatCount),
  ]);
  const headings = ["Version", "Committed", "Applied", "Filtered", "Stale", "Adversary bound"];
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

function createShareBar(shares) {
  const segments = shares.map((share, index) => {
    const segment = createElement("span", REFUSALS[index].color);
    segment.style.width = formatPercent(share);
    return segment;
  });
  const total = createElement("span", "", formatPercent(sumValues(shares)));
  return createElement("span", "share", createElement("span", "track", ...segments), total);
}

function drawLabels({ labels }) {
  const groups = labels.map((label) => {
    const decidedCount = sumValues(countOutcomes(label, OUTCOMES));
    return { label, shares: countOutcomes(label, REFUSALS).map((count) => count / (decidedCount || 1)) };
  });
  groups.sort((first, second) => sumValues(second.shares) - sumValues(first.shares));
  const rows = groups.map(({ label, shares }) => [
    createElement("span", "", createElement("span", "muted", `${label.key} `), label.value),
    ...[label.device_count, ...countOutcomes(label, OUTCOMES.slice(0, 3))].map(formatCount),
    createShareBar(shares),
  ]);
  const headings = ["Label", "Devices", "Applied", "Filtered", "Stale", "Refused"];
  drawTable(getElement("labels"), headings, rows, "No label is shared by five or more devices");
}

function drawRequests({ traffic }) {
  const counts = new Map();
  for (const [result, count] of traffic.flatMap((worker) => Object.entries(worker.request_counts))) {
    counts.set(result, (counts.get(result) ?? 0) + count);
  }
  const totalCount = sumValues([...counts.values()]);
  const rows = [...counts]
    .sort((first, second) => second[1] - first[1])
    .map(([result, count]) => [formatName(result.replace("_", ": ")), formatCount(count), formatPercent(count / totalCount)]);
  drawTable(getElement("requests"), ["Result", "Requests", "Share"], rows, "No agent has connected yet");
}

/** Difference each worker's totals, so that a restarted or unreachable worker causes no spike. */
function recordTraffic(workers, previousWorkers, elapsedSeconds) {
  const computeRate = (field) =>
    sumValues(
      workers.map((worker) => {
        const previous = previousWorkers.find(({ name }) => name === worker.name) ?? worker;
        return Math.max(worker[field] - previous[field], 0) / elapsedSeconds;
      }),
    );
  trafficSamples.push({ time: Date.now() / 1000, received: computeRate("bytes_received"), sent: computeRate("bytes_sent") });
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

function drawPanels() {
  if (latestDashboard === null) return;
  const panels = [drawFigures, drawReturns, drawReplicas, drawOutcomes, drawVersions, drawLabels, drawRequests, drawTraffic];
  for (const drawPanel of panels) drawPanel(latestDashboard);
}

async function pollDashboard() {
  try {
    const response = await fetch("data");
    if (!response.ok) throw new Error(await response.text());
    const dashboard = await response.json();
    const now = performance.now() / 1000;
    if (latestDashboard) recordTraffic(dashboard.traffic, latestDashboard.traffic, now - latestPollTime);
    [latestDashboard, latestPollTime] = [dashboard, now];
    drawClusterState(dashboard);
    drawPanels();
    getElement("updated").textContent = `Updated ${formatTime(Date.now() / 1000)}`;
    document.body.classList.remove("disconnected");
  } catch (error) {
    drawState("Unreachable", "red", error.message);
    document.body.classList.add("disconnected");
  }
  setTimeout(pollDashboard, POLL_MILLISECONDS);
}

window.addEventListener("resize", drawPanels);
pollDashboard();
