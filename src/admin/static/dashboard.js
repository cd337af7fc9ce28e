// Polls the admin API of the node that served the page, and renders the panels.
import { renderAvailability, renderForecast, renderHolders, renderWaiting } from "./summaries.js";
import * as diagnostics from "./diagnostics.js";
import { updateChildren } from "./elements.js";
import { formatCount, sumBy } from "./format.js";
import * as panels from "./panels.js";

const renderers = {
  forecast: renderForecast, waiting: renderWaiting, holders: renderHolders, "disk-chart": panels.renderDiskChart,
  flows: panels.renderFlows, "latency-chart": panels.renderLatencyChart, promises: panels.renderPromises,
  backups: panels.renderBackups, nodes: panels.renderNodes, moves: panels.renderMoves, tables: panels.renderTables,
  availability: renderAvailability, slowness: diagnostics.renderSlowness, "node-load": diagnostics.renderNodeLoad,
  "table-load": diagnostics.renderTableLoad, "tablet-load": diagnostics.renderTabletLoad, clients: diagnostics.renderClients,
  "hot-partitions": diagnostics.renderHotPartitions, "large-partitions": diagnostics.renderLargePartitions,
  "slow-queries": diagnostics.renderSlowQueries,
};
const pollIntervalMs = 2000;
const settledPollIntervalMs = 15000; // The command makes an idle balancer compute a plan.
const diagnosticsPollIntervalMs = 5000; // These commands call every shard.
const partitionPollIntervalMs = 30000; // The command reads the indexes of new files.
const requestTimeoutMs = 15000;

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
// After a failed request, `overview` keeps its fields and gains `error`; the others have only `error`.
const responses = { overview: {}, settlement: {}, jobs: {}, top: {}, largePartitions: {}, slowQueries: {}, clients: {} };
const refreshEvents = new EventTarget();
const requestRefresh = () => refreshEvents.dispatchEvent(new Event("refresh"));

async function callCommand(command, commandArguments) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${command}`, {
    method: "POST",
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: JSON.stringify(commandArguments),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.status === 401 && token === sessionStorage.getItem("token")) {
    getElement("login-message").textContent = token ? "The token is wrong." : "This node requires its admin token.";
    getElement("login").hidden = false;
    getElement("token").focus();
  }
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function renderPage() {
  const { overview } = responses;
  const isLoginRequired = !getElement("login").hidden;
  getElement("error").hidden = isLoginRequired || !overview.error;
  getElement("error").textContent = `Cannot refresh from ${location.host}: ${overview.error}. Every node serves this dashboard.`;
  main.classList.toggle("stale", Boolean(overview.error));
  main.hidden = isLoginRequired || !overview.nodes;
  if (main.hidden) return;
  const upNodes = overview.nodes.filter((node) => node.is_up);
  const state = { ...responses, upNodes, moveCount: sumBy(upNodes, (node) => node.counts.outgoing_move_count) };
  document.title = getElement("cluster-name").textContent = overview.cluster.name;
  getElement("summary").textContent = `${upNodes.length} of ${formatCount(overview.nodes.length, "node")} up · ` +
    new Date(overview.time * 1000).toLocaleTimeString("en-GB");
  for (const [id, renderPanel] of Object.entries(renderers)) {
    const panel = getElement(id);
    updateChildren(panel, renderPanel(state, panel.clientWidth));
  }
}

function waitForRefresh(timeoutMs) {
  return new Promise((resolve) => {
    refreshEvents.addEventListener("refresh", resolve, { signal: AbortSignal.timeout(timeoutMs) });
    setTimeout(resolve, timeoutMs);
  });
}

// Each command has its own loop, so the two that need etcd cannot delay the overview.
async function pollCommand(key, command, getArguments = () => ({}), intervalMs = pollIntervalMs) {
  for (;;) {
    if (!document.hidden && getElement("login").hidden) {
      responses[key] = await callCommand(command, getArguments())
        .catch((error) => ({ ...(key === "overview" && responses.overview), error: error.message }));
      renderPage();
    }
    await waitForRefresh(responses[key].is_settled ? settledPollIntervalMs : intervalMs);
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  event.target.hidden = true;
  requestRefresh();
});
getElement("window").addEventListener("change", requestRefresh);
document.addEventListener("visibilitychange", requestRefresh);
addEventListener("resize", renderPage);

const getWindowSeconds = () => Number(getElement("window").value);
const limit = diagnostics.maxRowCount;
pollCommand("overview", "overview", () => ({ window_seconds: getWindowSeconds() }));
pollCommand("top", "top", () => ({ limit }), diagnosticsPollIntervalMs);
pollCommand("slowQueries", "slow-queries", () => ({ limit, last: getWindowSeconds() }), diagnosticsPollIntervalMs);
pollCommand("clients", "clients", () => ({ limit }), diagnosticsPollIntervalMs);
pollCommand("largePartitions", "large-partitions", () => ({ limit }), partitionPollIntervalMs);
pollCommand("settlement", "settlement");
pollCommand("jobs", "backup/status");
