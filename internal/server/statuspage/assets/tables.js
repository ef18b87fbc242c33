import { findElement, renderTable } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatLatency, formatRate } from "./format.js";

/** @import { Column } from "./elements.js" */
/** @import { ClusterStatus, LogStatus, NodeStatus, Problem, Recovery } from "./status.js" */

/** @type {Column<Problem>[]} */
const PROBLEM_COLUMNS = [
  { title: "Severity", getText: (problem) => problem.severity, getSeverity: (problem) => problem.severity },
  { title: "Node", getText: (problem) => problem.node },
  { title: "Cause", getText: (problem) => problem.cause },
  { title: "Description", layout: "prose", getText: (problem) => problem.message },
  { title: "Affected logs", layout: "prose", getText: formatAffectedLogs },
];

/** @type {Record<string, string>} */
const LOG_SEVERITIES = { failing: "critical", lagging: "warning" };

/** @type {Column<LogStatus>[]} */
const LOG_COLUMNS = [
  { title: "Log", getText: (log) => log.name, isLogName: true },
  { title: "Health", getText: (log) => log.health, getSeverity: (log) => LOG_SEVERITIES[log.health] ?? log.health },
  { title: "Misses/s", layout: "number", getText: (log) => formatRate(log.missedPerSecond) },
  { title: "Lag", layout: "number", getText: (log) => (log.isLagUnknown ? "unknown" : formatBytes(Number(log.lagBytes))) },
  { title: "Spare", getText: (log) => (log.hasSpare ? "yes" : "no") },
  { title: "History copies", layout: "number", getText: (log) => String(log.minHistoryCopies) },
  { title: "Missing history", layout: "number", getText: (log) => formatBytes(Number(log.missingHistoryBytes)) },
  { title: "Leader", getText: (log) => log.leader },
  { title: "Nodes", getText: (log) => log.nodes.join(", ") },
  { title: "Problem", layout: "prose", getText: (log) => log.problem },
];

/** @type {Column<Recovery>[]} */
const RECOVERY_COLUMNS = [
  { title: "Log", getText: (recovery) => recovery.log, isLogName: true },
  { title: "Node", getText: (recovery) => recovery.node },
  { title: "Source", getText: (recovery) => recovery.sourceNode },
  { title: "To copy", layout: "number", getText: (recovery) => formatBytes(Number(recovery.remainingBytes)) },
  { title: "Rate", layout: "number", getText: (recovery) => `${formatBytes(recovery.bytesPerSecond)}/s` },
  { title: "Time left", layout: "number", getText: formatRemainingTime },
];

/** @param {Problem} problem */
function formatAffectedLogs({ logs, logCount }) {
  return logs.join(", ") + (logCount > logs.length ? ` and ${formatCount(logCount - logs.length)} more` : "");
}

/** @param {Recovery} recovery */
function formatRemainingTime({ bytesPerSecond, remainingSeconds }) {
  if (remainingSeconds >= 0) {
    return formatDuration(Math.ceil(remainingSeconds) * 1000);
  }
  return bytesPerSecond > 0 ? "unknown: the log grows faster" : "unknown: no rate yet";
}

/**
 * @param {Problem[]} problems
 * @returns {Column<NodeStatus>[]}
 */
function listNodeColumns(problems) {
  /** @type {(row: NodeStatus, cause?: string) => string} */
  const findSeverity = (row, cause) =>
    problems.find((problem) => problem.node === row.node.name && (!cause || problem.cause === cause))?.severity ?? "";
  /** @type {(title: string, format: (row: NodeStatus) => string, cause?: string) => Column<NodeStatus>} */
  const createMeasurementColumn = (title, format, cause) => ({
    title,
    layout: "number",
    getText: (row) => (row.reachable ? format(row) : ""),
    getSeverity: (row) => (cause ? findSeverity(row, cause) : ""),
  });
  return [
    { title: "Node", getText: (row) => row.node.name, getSeverity: findSeverity },
    { title: "Zone", getText: (row) => row.node.zone },
    { title: "State", getText: (row) => (row.reachable ? row.node.state : "unreachable"), getSeverity: (row) => (row.reachable ? "" : "critical") },
    { title: "Replicas", layout: "number", getText: (row) => formatCount(row.node.replicaCount) },
    createMeasurementColumn("Leaders", (row) => formatCount(row.leaderCount)),
    createMeasurementColumn("Paused", (row) => formatCount(row.pausedCount)),
    createMeasurementColumn("Recovering", (row) => formatCount(row.recoveringCount)),
    createMeasurementColumn("Backlog", (row) => formatBytes(Number(row.backlogBytes))),
    createMeasurementColumn("Lag", (row) => formatBytes(Number(row.lagBytes)), "lag"),
    createMeasurementColumn("Fsync", (row) => formatLatency(row.fsyncDelayMs), "fsync"),
    createMeasurementColumn("Apply delay", (row) => formatLatency(row.applyDelayMs), "apply"),
    createMeasurementColumn("Append p99", (row) => formatLatency(row.appendP99Ms)),
    createMeasurementColumn("Disk free", (row) => formatBytes(Number(row.diskFreeBytes)), "disk-space"),
  ];
}

/**
 * @param {ClusterStatus} status
 * @param {string} logSearch
 */
export function renderTables(status, logSearch) {
  findElement("#log-count").textContent =
    `${formatCount(status.selectedLogCount)} ${logSearch ? `matching "${logSearch}"` : "affected"}` +
    (status.selectedLogCount > status.logs.length ? `, of which these ${status.logs.length} are the worst` : "");
  renderTable("#logs", LOG_COLUMNS, status.logs);
  renderTable("#problems", PROBLEM_COLUMNS, status.problems);
  renderTable("#nodes", listNodeColumns(status.problems), status.nodes);
  renderTable("#recoveries", RECOVERY_COLUMNS, status.recoveries);
}
