// Polls the proxy, and draws the page. A timer of its own marks the data as stale, because a request can hang.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { listProblems } from "./health.js";
import { drawPanels, drawSuspects, recordTraffic } from "./panels.js";

const POLL_MILLISECONDS = 2000;
const SUSPECTS_POLL_MILLISECONDS = 15_000;
const REQUEST_TIMEOUT_MILLISECONDS = 20_000;
const MAX_AGE_MILLISECONDS = 8000;
const AGE_CHECK_MILLISECONDS = 500;
/** A failure without a notice shows the text of the proxy's response. */
const FAILURES = {
  401: { label: "Access denied" },
  403: { label: "Expired link", notice: "“fleetgrad dashboard” was restarted with a new token. Open the URL that it printed." },
  502: { label: "Refused" },
  503: { label: "Unreachable", notice: "No replica answers. Run “fleetgrad cluster status” for the causes." },
  TimeoutError: { label: "Unreachable", notice: "The request timed out. Either the replicas or “fleetgrad dashboard” hang. Run “fleetgrad cluster status”." },
  other: { label: "Unreachable", notice: "“fleetgrad dashboard” does not answer. Check that it is running." },
};
const UNKNOWN_SUSPECTS = { label: "Suspects unknown", color: "amber", notice: "No replica has supplied a current list of suspects." };

let dashboard = null;
/** The last list that arrived, so that a failed request does not end its alarm. */
let suspects = null;
let areSuspectsCurrent = false;
let failure = null;
/** When the request for `dashboard` was sent. A slow response can describe the cluster as it was then. */
let requestTime = Date.now();

function listStates(isStale) {
  const consequence = dashboard ? ` This page shows the cluster as it was at ${formatTime(requestTime / 1000)}.` : "";
  if (failure) return [{ label: failure.label, color: "red", notice: failure.notice + consequence }];
  if (isStale) return [{ label: "Stale", color: "red", notice: `No new data is arriving.${consequence}` }];
  if (!dashboard) return [{ label: "Connecting", color: "muted" }];
  const problems = [...listProblems(dashboard, suspects), ...(areSuspectsCurrent ? [] : [UNKNOWN_SUSPECTS])];
  return problems.length > 0 ? problems : [{ label: "Training", color: "green" }];
}

function drawStates() {
  const isStale = Boolean(failure) || Math.abs(Date.now() - requestTime) > MAX_AGE_MILLISECONDS;
  const states = listStates(isStale);
  const notices = states.filter(({ notice }) => notice);
  updateChildren(getElement("state"), ...states.map(({ label, color }) => createElement("span", `badge ${color}`, label)));
  updateChildren(getElement("notice"), ...notices.map(({ notice, color }) => createElement("p", color, notice)));
  document.body.classList.toggle("stale", isStale);
  document.title = `${states[0].label} · fleetgrad`;
}

async function fetchDocument(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response.json();
}

async function pollDashboard() {
  const startTime = Date.now();
  try {
    const latest = await fetchDocument("data");
    if (dashboard) recordTraffic(latest, dashboard, (startTime - requestTime) / 1000);
    drawPanels(latest);
    [dashboard, requestTime, failure] = [latest, startTime, null];
    getElement("updated").textContent = `Updated ${formatTime(requestTime / 1000)}`;
  } catch (error) {
    console.warn(error);
    failure = { notice: `The request was refused: ${error.message}.`, ...(FAILURES[error.cause] ?? FAILURES[error.name] ?? FAILURES.other) };
  }
  setTimeout(pollDashboard, Math.min(startTime - Date.now(), 0) + POLL_MILLISECONDS);
  drawStates();
}

async function pollSuspects() {
  const latest = await fetchDocument("suspects").catch(() => null);
  [suspects, areSuspectsCurrent] = [latest ?? suspects, latest !== null];
  setTimeout(pollSuspects, latest ? SUSPECTS_POLL_MILLISECONDS : POLL_MILLISECONDS);
  drawSuspects(latest);
  drawStates();
}

window.addEventListener("resize", () => dashboard && drawPanels(dashboard));
document.addEventListener("visibilitychange", drawStates);
setInterval(drawStates, AGE_CHECK_MILLISECONDS);
pollDashboard();
pollSuspects();
