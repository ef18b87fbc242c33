import { findElement } from "./elements.js";
import { formatCount } from "./format.js";
import { updatePlots } from "./plots.js";
import { AccessError, fetchStatus } from "./status.js";
import { renderTables } from "./tables.js";

/** @import { ClusterStatus } from "./status.js" */

const TOKEN_STORAGE_KEY = "weir.token";
// A status call visits every replica, so a large cluster is polled less often.
const IDLE_TIME_PER_REQUEST_TIME = 4;
const MIN_POLL_DELAY_MS = 1000;
const MAX_POLL_DELAY_MS = 5000;

const report = findElement("#report");
const tokenForm = findElement("#token-form");

/** @param {string} health */
function showHealth(health) {
  Object.assign(findElement("#health"), { className: health, textContent: health });
  document.title = `weir: ${health}`;
}

/** @param {string} message */
function showError(message) {
  Object.assign(findElement("#error"), { hidden: message === "", textContent: message });
}

/** @param {ClusterStatus} status */
function showStatus(status) {
  showHealth(status.health);
  showError("");
  findElement("#summary").textContent =
    `${formatCount(status.logCount)} logs, ${formatCount(status.degradedLogCount)} degraded, ` +
    `${formatCount(status.unavailableLogCount)} unavailable · catalog leader ${status.catalogLeader || "none"} · ` +
    `cluster ${status.clusterId} · updated ${new Date().toLocaleTimeString()}`;
  Object.assign(report, { hidden: false, className: "" });
  renderTables(status);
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
      showStatus(await fetchStatus(sessionStorage.getItem(TOKEN_STORAGE_KEY)));
    } catch (error) {
      if (error instanceof AccessError) {
        await requestToken(error);
        continue;
      }
      showHealth("unknown");
      showError(`No status from ${location.host}: ${error instanceof Error ? error.message : error}. Retrying; any other node serves this page too.`);
      report.className = "stale";
    }
    const idleMs = (performance.now() - startMs) * IDLE_TIME_PER_REQUEST_TIME;
    await new Promise((resolve) => setTimeout(resolve, Math.min(Math.max(idleMs, MIN_POLL_DELAY_MS), MAX_POLL_DELAY_MS)));
  }
}

tokenForm.addEventListener("submit", (event) => event.preventDefault());
await pollStatus();
