import { createElement, createSvgElement, findElement } from "./elements.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

/** @import { NodeStatus } from "./status.js" */

/**
 * @typedef {object} Plot
 * @property {string} title
 * @property {(node: NodeStatus) => number | undefined} getValue Returns undefined if there was nothing to measure.
 * @property {(value: number) => string} format
 * @property {(peak: number) => number} computeAxisLimit
 */

/** @typedef {{timeMs: number, nodes: Map<string, NodeStatus>}} Sample */

// The time axis grows with the history, so that a new tab shows detail.
const AXIS_SPANS_SECONDS = [20, 60];
const HISTORY_SECONDS = 120;
// Samples further apart are not joined by a line: the browser suspended the tab, or the node did not answer.
const MAX_GAP_MS = 15_000;
const COLOR_COUNT = 7;
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [400, 150, 58, 386, 10, 128];

/** @param {number} peak */
function roundUpBinary(peak) {
  return 2 ** Math.ceil(Math.log2(Math.max(peak, 1024)));
}

/** @param {number} peak */
function roundUpDecimal(peak) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(peak, 2)));
  return magnitude * ([2, 4, 6].find((factor) => factor * magnitude >= peak) ?? 10);
}

const BYTES_AXIS = { format: formatBytes, computeAxisLimit: roundUpBinary };
const DURATION_AXIS = { format: formatDuration, computeAxisLimit: roundUpDecimal };

/** @type {Plot[]} */
const PLOTS = [
  { title: "Backlog", getValue: (node) => Number(node.backlogBytes), ...BYTES_AXIS },
  { title: "Lag", getValue: (node) => Number(node.lagBytes), ...BYTES_AXIS },
  { title: "Append latency, p99", getValue: (node) => node.appendP99Ms || undefined, ...DURATION_AXIS },
  { title: "Fsync", getValue: (node) => node.fsyncDelayMs || undefined, ...DURATION_AXIS },
  { title: "Apply delay", getValue: (node) => node.applyDelayMs, ...DURATION_AXIS },
  { title: "Leaders", getValue: (node) => node.leaderCount, format: formatCount, computeAxisLimit: roundUpDecimal },
];

/** @type {Sample[]} */
let samples = [];

/**
 * Adds one sample of each reachable node, and redraws the plots.
 * @param {NodeStatus[]} nodes
 */
export function updatePlots(nodes) {
  const nowMs = Date.now();
  samples = samples.filter((sample) => sample.timeMs <= nowMs && nowMs - sample.timeMs <= HISTORY_SECONDS * 1000);
  samples.push({ timeMs: nowMs, nodes: new Map(nodes.filter((row) => row.reachable).map((row) => [row.node.name, row])) });
  const series = nodes.map((row, index) => ({ name: row.node.name, className: `series-${index % COLOR_COUNT}` }));
  findElement("#legend").replaceChildren(...series.map(({ name, className }) => createElement("span", className, name)));
  findElement("#plots").replaceChildren(...PLOTS.map((plot) => drawPlot(plot, series, nowMs)));
}

/**
 * @param {Plot} plot
 * @param {{name: string, className: string}[]} series
 * @param {number} nowMs
 */
function drawPlot(plot, series, nowMs) {
  const peak = Math.max(...samples.map((sample) => Math.max(0, ...[...sample.nodes.values()].map((node) => plot.getValue(node) ?? 0))));
  const axisLimit = plot.computeAxisLimit(peak);
  const historyMs = nowMs - (samples[0]?.timeMs ?? nowMs);
  const spanSeconds = AXIS_SPANS_SECONDS.find((seconds) => seconds * 1000 >= historyMs) ?? HISTORY_SECONDS;
  const computeX = (/** @type {number} */ ageSeconds) => RIGHT - (ageSeconds / spanSeconds) * (RIGHT - LEFT);
  const computeY = (/** @type {number} */ value) => BOTTOM - (value / axisLimit) * (BOTTOM - TOP);

  const svg = createSvgElement("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${plot.title}: peak ${plot.format(peak)}` });
  for (const value of [0, axisLimit / 2, axisLimit]) {
    const y = computeY(value);
    svg.append(
      createSvgElement("line", { x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createSvgElement("text", { x: LEFT - 6, y: y + 4, "text-anchor": "end" }, plot.format(value)),
    );
  }
  for (let ageSeconds = 0; ageSeconds <= spanSeconds; ageSeconds += spanSeconds / 4) {
    const label = ageSeconds === 0 ? "now" : `-${ageSeconds} s`;
    svg.append(createSvgElement("text", { x: computeX(ageSeconds), y: HEIGHT - 6, "text-anchor": "middle" }, label));
  }
  for (const { name, className } of series) {
    const findValue = (/** @type {Sample} */ sample) => {
      const node = sample.nodes.get(name);
      return node && plot.getValue(node);
    };
    const commands = samples.map((sample, index) => {
      const value = findValue(sample);
      const previous = samples[index - 1];
      if (value === undefined) {
        return "";
      }
      const point = `${computeX((nowMs - sample.timeMs) / 1000).toFixed(1)} ${computeY(value).toFixed(1)}`;
      const isJoined = previous && findValue(previous) !== undefined && sample.timeMs - previous.timeMs <= MAX_GAP_MS;
      // "h0" draws a sample without neighbours as a dot.
      return isJoined ? `L${point}` : `M${point}h0`;
    });
    svg.append(createSvgElement("path", { class: className, d: commands.join("") }, createSvgElement("title", {}, name)));
  }
  return createElement("figure", "", createElement("figcaption", "", plot.title), svg);
}
