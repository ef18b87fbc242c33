const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
const numberFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3, useGrouping: false });

/** @param {number | bigint} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${numberFormat.format(bytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds < 1000) {
    return `${numberFormat.format(Number(milliseconds.toFixed(2)))} ms`;
  }
  const seconds = milliseconds / 1000;
  return seconds < 600 ? `${numberFormat.format(seconds)} s` : `${numberFormat.format(seconds / 60)} min`;
}

/**
 * Formats a duration that is 0 or absent when there was nothing to measure, and then returns "".
 * @param {number | undefined} milliseconds
 */
export function formatLatency(milliseconds) {
  if (!milliseconds) {
    return "";
  }
  return milliseconds < 0.01 ? "<0.01 ms" : formatDuration(milliseconds);
}

/** @param {number} perSecond */
export function formatRate(perSecond) {
  return perSecond.toLocaleString("en-US", { maximumFractionDigits: perSecond < 10 ? 1 : 0 });
}
