// The dialog of one log. It loads only on request, because a token without the right adds a refusal to the audit log.
import { findElement, renderTable } from "./elements.js";
import { formatBytes, formatCount } from "./format.js";
import { fetchJson } from "./status.js";

/** @import { Column } from "./elements.js" */

/** @typedef {{node: string, role: string, state: string, lagBytes: string, missingHistoryBytes: string, gaps: {start: string, end: string}[]}} Replica */
/** @typedef {{firstOffset: string, nextOffset: string, sizeBytes: string, problem: string, settings: {protected: boolean}, replicas: Replica[]}} Description */
/** @typedef {{name: string, offset: string, lagRecords: string}} Cursor */
/** @typedef {{offset: string, timestampUnixNanos: string, key: string, value: string}} StoredRecord */

const RECORD_COUNT = 10n;
const MAX_SHOWN_BYTES = 256;

/** @type {Column<Replica>[]} */
const REPLICA_COLUMNS = [
  { title: "Node", getText: (replica) => replica.node },
  { title: "Role", getText: (replica) => replica.role },
  { title: "State", getText: (replica) => replica.state, getSeverity: (replica) => (replica.state === "replicating" ? "" : "warning") },
  { title: "Lag", layout: "number", getText: (replica) => formatReportedBytes(replica, replica.lagBytes) },
  { title: "Missing history", layout: "number", getText: (replica) => formatReportedBytes(replica, replica.missingHistoryBytes) },
];

/** @type {Column<Cursor>[]} */
const CURSOR_COLUMNS = [
  { title: "Cursor", getText: (cursor) => cursor.name },
  { title: "Offset", layout: "number", getText: (cursor) => cursor.offset },
  { title: "Lag in records", layout: "number", getText: (cursor) => formatCount(BigInt(cursor.lagRecords)) },
];

/** @type {Column<StoredRecord>[]} */
const RECORD_COLUMNS = [
  { title: "Offset", layout: "number", getText: (record) => record.offset },
  { title: "Time", getText: (record) => new Date(Number(BigInt(record.timestampUnixNanos) / 1_000_000n)).toISOString() },
  { title: "Key", layout: "payload", getText: (record) => formatPayload(record.key) },
  { title: "Value", layout: "payload", getText: (record) => formatPayload(record.value) },
];

const dialog = /** @type {HTMLDialogElement} */ (findElement("#log-details"));
// Only the latest load may fill the dialog.
let loadNumber = 0;

/** @type {(replica: Replica, bytes: string) => string} */
const formatReportedBytes = (replica, bytes) => (replica.state === "unreachable" ? "unknown" : formatBytes(Number(bytes)));

/**
 * Returns the start of a key or value as text if it is UTF-8 without control characters, and otherwise in hexadecimal.
 * @param {string} base64
 */
function formatPayload(base64) {
  const binary = atob(base64);
  const bytes = Uint8Array.from(binary.slice(0, MAX_SHOWN_BYTES), (character) => character.charCodeAt(0));
  const isCut = binary.length > bytes.length;
  const text = new TextDecoder().decode(bytes, { stream: isCut });
  const isText = !/[^\P{C}\t\r\n]|\uFFFD/u.test(text);
  const shown = isText ? text : `0x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  return isCut ? `${shown}… (${formatBytes(binary.length)})` : shown;
}

/**
 * Returns the offset of the oldest of the newest RECORD_COUNT records. A read from a skipped offset would fail.
 * @param {Description} log
 */
function findNewestOffset({ firstOffset, nextOffset, replicas }) {
  let offset = BigInt(nextOffset) - RECORD_COUNT;
  for (const gap of [...(replicas.find((replica) => replica.role === "leader")?.gaps ?? [])].reverse()) {
    if (BigInt(gap.end) > offset) {
      offset -= BigInt(gap.end) - BigInt(gap.start);
    }
  }
  return offset > BigInt(firstOffset) ? offset : BigInt(firstOffset);
}

/**
 * @param {string} path
 * @param {Description} log
 */
async function fetchNewestRecords(path, log) {
  /** @type {StoredRecord[]} */
  const records = [];
  // Large records take several pages.
  for (let from = findNewestOffset(log); records.length < RECORD_COUNT && from < BigInt(log.nextOffset); ) {
    const page = await fetchJson(`${path}/records`, { from: String(from), limit: String(Number(RECORD_COUNT) - records.length) });
    records.push(...page.records);
    from = BigInt(page.records.length > 0 ? page.nextOffset : log.nextOffset);
  }
  return records.reverse();
}

/**
 * Shows the result of fetchRows in a section of the dialog, or else why there is none.
 * @template Row
 * @param {string} selector
 * @param {Column<Row>[]} columns
 * @param {() => Promise<Row[]>} fetchRows
 */
async function fillSection(selector, columns, fetchRows) {
  const ownNumber = loadNumber;
  /** @type {(rows: Row[], note: string) => void} */
  const render = (rows, note) => {
    if (ownNumber === loadNumber) {
      renderTable(`${selector} > div`, columns, rows);
      findElement(`${selector} > p`).textContent = note;
    }
  };
  render([], "Loading");
  await fetchRows().then((rows) => render(rows, rows.length > 0 ? "" : "None"), (error) => render([], `Not shown: ${error.message}`));
}

/** @param {string} name */
function openLogDetails(name) {
  const ownNumber = ++loadNumber;
  const path = `v1/logs/${encodeURIComponent(name)}`;
  findElement("#details-name").textContent = name;
  findElement("#details-summary").textContent = "";
  const description = /** @type {Promise<Description>} */ (fetchJson(path));
  fillSection("#details-replicas", REPLICA_COLUMNS, async () => {
    const log = await description;
    if (ownNumber === loadNumber) {
      findElement("#details-summary").textContent = [
        formatBytes(Number(log.sizeBytes)), `next offset ${log.nextOffset}`, log.settings.protected && "protected", log.problem,
      ].filter(Boolean).join(" · ");
    }
    return log.replicas;
  });
  fillSection("#details-cursors", CURSOR_COLUMNS, async () => (await fetchJson(`${path}/cursors`)).cursors);
  fillSection("#details-records", RECORD_COLUMNS, async () => fetchNewestRecords(path, await description));
  if (!dialog.open) {
    dialog.showModal();
  }
}

/** Also removes the records from the document. */
export function closeLogDetails() {
  loadNumber++;
  dialog.close();
  dialog.querySelectorAll(".table").forEach((container) => container.replaceChildren());
}

findElement("#report").addEventListener("click", ({ target }) => {
  const button = target instanceof Element && target.closest("tr")?.querySelector("button.log-name");
  // A click that ends the selection of a row's text is not meant to open it.
  if (button && (target === button || getSelection()?.isCollapsed)) {
    openLogDetails(button.textContent ?? "");
  }
});
findElement("#details-reload").addEventListener("click", () => openLogDetails(findElement("#details-name").textContent ?? ""));
findElement("#details-close").addEventListener("click", closeLogDetails);
