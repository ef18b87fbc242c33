import { findElement } from "./elements.js";
import { formatCount, formatLatency, formatRate } from "./format.js";
import { closeLogDetails } from "./log_details.js";
import { updatePlots } from "./plots.js";
import { AccessError, TOKEN_STORAGE_KEY, checkLiveness, fetchJson } from "./status.js";
import { renderTables } from "./tables.js";
import { updateUsage } from "./usage.js";

/** @import { ClusterStatus } from "./status.js" */

// A status call visits every replica, so a large cluster is polled less often.
const IDLE_TIME_PER_REQUEST_TIME = 4;
const MIN_POLL_DELAY_MS = 1000;
const MAX_POLL_DELAY_MS = 5000;
const USAGE_INTERVAL_MS = 5000;
// Their sum bounds the time until the page shows that its own node hangs.
const LIVENESS_INTERVAL_MS = 1000;
const LIVENESS_TIMEOUT_MS = 1500;

const report = findElement("#report");
const tokenForm = findElement("#token-form");
const searchInput = /** @type {HTMLInputElement} */ (findElement("#log-search"));

/** @param {string} health */
function showHealth(health) {
  Object.assign(findElement("#health"), { className: health, textContent: health });
  document.title = `weir: ${health}`;
}

/** @param {string} message */
function showError(message) {
  Object.assign(findElement("#error"), { hidden: message === "", textContent: message });
}

/**
 * @param {string} health
 * @param {string} reason
 */
function showOutdated(health, reason) {
  showHealth(health);
  showError(`No status from ${location.host}: ${reason}. Retrying; any other node serves this page too.`);
  report.className = "stale";
}

/** @param {ClusterStatus["appends"]} appends */
function showAppends({ acknowledgedPerSecond, recordsPerSecond, missedPerSecond, p99Ms }) {
  findElement("#append-rate").textContent = formatRate(acknowledgedPerSecond);
  findElement("#record-rate").textContent = formatRate(recordsPerSecond);
  Object.assign(findElement("#miss-rate"), { className: missedPerSecond > 0 ? "critical" : "", textContent: formatRate(missedPerSecond) });
  findElement("#append-p99").textContent = formatLatency(p99Ms) || "no data";
}

/**
 * @param {ClusterStatus} status
 * @param {string} logSearch
 */
function showStatus(status, logSearch) {
  showAppends(status.appends);
  showHealth(status.health);
  showError("");
  findElement("#summary").textContent =
    `${formatCount(status.logCount)} logs, ${formatCount(status.degradedLogCount)} degraded, ` +
    `${formatCount(status.unavailableLogCount)} unavailable, ${formatCount(status.noSpareLogCount)} without a spare · ` +
    (status.hasBackup ? "" : "no backup · ") +
    `catalog leader ${status.catalogLeader || "none"} · ` +
    `cluster ${status.clusterId} · updated ${new Date().toLocaleTimeString()}`;
  Object.assign(report, { hidden: false, className: "" });
  renderTables(status, logSearch);
  updatePlots(status.nodes);
}

/**
 * Resolves once the user has entered a token.
 * @param {AccessError} refusal
 */
async function requestToken(refusal) {
  showHealth("token required");
  showError(sessionStorage.getItem(TOKEN_STORAGE_KEY) ? refusal.message : "");
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  findElement("#summary").textContent = "";
  report.hidden = true;
  closeLogDetails();
  tokenForm.hidden = false;
  const input = /** @type {HTMLInputElement} */ (findElement("#token"));
  input.focus();
  await new Promise((resolve) => tokenForm.addEventListener("submit", resolve, { once: true }));
  sessionStorage.setItem(TOKEN_STORAGE_KEY, input.value.trim());
  input.value = "";
  tokenForm.hidden = true;
}

async function pollStatus() {
  for (;;) {
    const startMs = performance.now();
    try {
      const logSearch = searchInput.value.trim();
      showStatus(await fetchJson("v1/status", { logSearch }), logSearch);
    } catch (error) {
      if (error instanceof AccessError) {
        await requestToken(error);
        continue;
      }
      showOutdated("unknown", error instanceof Error ? error.message : String(error));
    }
    const idleMs = (performance.now() - startMs) * IDLE_TIME_PER_REQUEST_TIME;
    await new Promise((resolve) => setTimeout(resolve, Math.min(Math.max(idleMs, MIN_POLL_DELAY_MS), MAX_POLL_DELAY_MS)));
  }
}

// It has a loop of its own, so that a slow call does not delay the status.
async function pollUsage() {
  let shownSearch = "";
  for (let dueMs = 0; ; await new Promise((resolve) => setTimeout(resolve, MIN_POLL_DELAY_MS / 4))) {
    const startMs = performance.now();
    if (report.hidden) {
      dueMs = 0;
    } else if (startMs >= dueMs || searchInput.value.trim() !== shownSearch) {
      shownSearch = searchInput.value.trim();
      await updateUsage(shownSearch);
      dueMs = performance.now() + Math.max(USAGE_INTERVAL_MS, (performance.now() - startMs) * IDLE_TIME_PER_REQUEST_TIME);
    }
  }
}

async function watchLiveness() {
  for (;;) {
    const isAlive = await checkLiveness(LIVENESS_TIMEOUT_MS);
    if (!isAlive && !report.hidden && report.className !== "stale") {
      showOutdated("stale", "the node does not answer");
    }
    await new Promise((resolve) => setTimeout(resolve, LIVENESS_INTERVAL_MS));
  }
}

tokenForm.addEventListener("submit", (event) => event.preventDefault());
await Promise.all([pollStatus(), pollUsage(), watchLiveness()]);
