// The tables of the largest logs and of the consumers' lag, from weir.v1.GetUsageResponse.
import { findElement, renderTable } from "./elements.js";
import { formatBytes, formatCount } from "./format.js";
import { fetchJson } from "./status.js";

/** @import { Column } from "./elements.js" */

/** @typedef {{name: string, sizeBytes: string, recordCount: string}} LogUsage */
/** @typedef {{name: string, logCount: number, lagRecords: string, maxLagRecords: string, maxLagLog: string}} ConsumerLag */
/** @typedef {{logs: LogUsage[], consumers: ConsumerLag[], logCount: number, sizeBytes: string, unreportedLogCount: number}} Usage */

const ROW_COUNT = 10;

/** @type {Column<LogUsage>[]} */
const LOG_COLUMNS = [
  { title: "Log", getText: (log) => log.name, isLogName: true },
  { title: "Size", layout: "number", getText: (log) => formatBytes(Number(log.sizeBytes)) },
  { title: "Records", layout: "number", getText: (log) => formatCount(BigInt(log.recordCount)) },
];

/** @type {Column<ConsumerLag>[]} */
const CONSUMER_COLUMNS = [
  { title: "Consumer", getText: (consumer) => consumer.name },
  { title: "Logs", layout: "number", getText: (consumer) => formatCount(consumer.logCount) },
  { title: "Lag in records", layout: "number", getText: (consumer) => formatCount(BigInt(consumer.lagRecords)) },
  { title: "Highest lag", layout: "number", getText: (consumer) => formatCount(BigInt(consumer.maxLagRecords)) },
  { title: "In log", getText: (consumer) => consumer.maxLagLog, isLogName: true },
];

/**
 * Never rejects: a failure empties the tables, and is shown in their place.
 * @param {string} logSearch
 */
export async function updateUsage(logSearch) {
  /** @type {Usage | undefined} */
  let usage;
  let summary;
  try {
    usage = /** @type {Usage} */ (await fetchJson("v1/usage", { logSearch, limit: String(ROW_COUNT) }));
    summary =
      `${formatCount(usage.logCount)} logs${logSearch && ` matching "${logSearch}"`} with ${formatBytes(Number(usage.sizeBytes))}` +
      (usage.unreportedLogCount > 0 ? `, and ${formatCount(usage.unreportedLogCount)} for which no leader answered` : "");
  } catch (error) {
    summary = `No sizes or lag: ${error instanceof Error ? error.message : error}`;
  }
  findElement("#usage-summary").textContent = summary;
  renderTable("#largest-logs", LOG_COLUMNS, usage?.logs ?? []);
  renderTable("#consumers", CONSUMER_COLUMNS, usage?.consumers ?? []);
}
