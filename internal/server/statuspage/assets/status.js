// The JSON form of weir.v1.GetStatusResponse. As in all proto3 JSON, 64-bit integers are strings.

/**
 * @typedef {object} ClusterStatus
 * @property {string} clusterId
 * @property {"healthy" | "degraded" | "unavailable"} health
 * @property {string} catalogLeader
 * @property {number} logCount
 * @property {number} degradedLogCount
 * @property {number} unavailableLogCount
 * @property {number} noSpareLogCount
 * @property {boolean} hasBackup
 * @property {NodeStatus[]} nodes
 * @property {Problem[]} problems
 * @property {Recovery[]} recoveries
 * @property {{acknowledgedPerSecond: number, recordsPerSecond: number, missedPerSecond: number, p99Ms?: number}} appends
 * @property {LogStatus[]} logs
 * @property {number} selectedLogCount
 */

/**
 * @typedef {object} LogStatus
 * @property {string} name
 * @property {"healthy" | "lagging" | "degraded" | "failing" | "unavailable"} health
 * @property {number} missedPerSecond
 * @property {string} leader
 * @property {string[]} nodes
 * @property {string} lagBytes
 * @property {boolean} isLagUnknown
 * @property {boolean} hasSpare
 * @property {number} minHistoryCopies
 * @property {string} missingHistoryBytes
 * @property {string} problem
 */

/**
 * @typedef {object} NodeStatus
 * @property {{name: string, zone: string, state: string, replicaCount: number}} node
 * @property {boolean} reachable
 * @property {number} leaderCount
 * @property {number} pausedCount
 * @property {number} recoveringCount
 * @property {string} backlogBytes
 * @property {string} lagBytes
 * @property {string} diskFreeBytes
 * @property {number} fsyncDelayMs
 * @property {number} applyDelayMs
 * @property {number} appendP99Ms
 */

/**
 * @typedef {object} Problem
 * @property {"info" | "warning" | "critical"} severity
 * @property {string} cause
 * @property {string} node
 * @property {string} message
 * @property {string[]} logs
 * @property {number} logCount
 */

/**
 * @typedef {object} Recovery
 * @property {string} log
 * @property {string} node
 * @property {string} sourceNode
 * @property {string} remainingBytes
 * @property {number} bytesPerSecond
 * @property {number} remainingSeconds
 */

export const TOKEN_STORAGE_KEY = "weir.token";
const REQUEST_TIMEOUT_MS = 10_000;

/** The node refused the token, or requires one. */
export class AccessError extends Error {}

/**
 * Sends a GET request with the stored token, and with the parameters that are not empty.
 * @param {string} path
 * @param {Record<string, string>} parameters
 */
export async function fetchJson(path, parameters = {}) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const query = String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
  const response = await fetch(`${path}${query && `?${query}`}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) {
    return response.json();
  }
  // A proxy's error page is not JSON.
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw response.status === 401 || response.status === 403 ? new AccessError(message) : new Error(message);
}

/**
 * Resolves to whether the page's node answers within timeoutMs. Unlike a status call, this asks no other node.
 * @param {number} timeoutMs
 */
export function checkLiveness(timeoutMs) {
  return fetch("healthz", { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) }).then((response) => response.ok, () => false);
}
