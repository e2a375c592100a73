// Availability and restore times, with faults marked.

import {COLORS, Plot, drawDisc, drawLine} from "./canvas.js";
import {formatAvailability, formatCount, getTypedElement, setText} from "./dom.js";

/** @typedef {import("./api.js").Second} Second */
/** @typedef {import("./api.js").Timeline} Timeline */
/** @typedef {import("./api.js").Fault} Fault */

const EPOCHS_PER_SECOND = 10;
const MIN_SPAN_S = 20;
const RESTORE_DEADLINE_MS = 2000;

/** @param {number[]} values */
function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/**
 * Returns NaN if no minimum was admitted.
 * @param {Second[]} seconds
 */
function computeAvailability(seconds) {
  return 1 - sumValues(seconds.map(second => second.unserved_user_epochs)) /
    sumValues(seconds.map(second => second.min_rate_user_epochs));
}

/**
 * Counts the minimums that an incomplete second lacks as unserved.
 * @param {Second[]} seconds @param {number} minimumCount
 */
function completeSeconds(seconds, minimumCount) {
  const fullCount = Math.max(minimumCount * EPOCHS_PER_SECOND,
    ...seconds.map(second => second.min_rate_user_epochs));
  return seconds.map(second => second.complete ? second : {
    ...second,
    min_rate_user_epochs: fullCount,
    unserved_user_epochs: second.unserved_user_epochs + fullCount - second.min_rate_user_epochs,
  });
}

/** @param {Second[]} seconds @param {number} minimumCount */
export function computeAvailabilityBound(seconds, minimumCount) {
  return computeAvailability(completeSeconds(seconds, minimumCount));
}

/**
 * Returns a suffix for figures that lack a terminal host, and otherwise an empty string.
 * @param {Second[]} seconds
 */
export function describeMissingSeconds(seconds) {
  const count = seconds.filter(second => !second.complete).length;
  return count > 0 ? ` · ${count} s incomplete` : "";
}

/** @param {string} id @param {Second[]} seconds @param {Fault[]} faults @param {number[]} yRange */
function createTimePlot(id, seconds, faults, yRange) {
  const startS = seconds.length > 0 ? seconds[0].end_s - 1 : 0;
  const lastS = startS + seconds.length;
  const xRange = [startS, Math.max(lastS, startS + MIN_SPAN_S)];
  const plot = new Plot(getTypedElement(id, HTMLCanvasElement), xRange, yRange);
  // Faults are in order of their start. Overlapping ones are shaded once.
  let shadedEndS = -Infinity;
  for (const fault of faults) {
    const endS = fault.end_s === null ? Math.max(lastS, fault.start_s) : fault.end_s;
    if (endS <= shadedEndS + 0.1) continue;
    plot.fillRectangle([Math.max(fault.start_s, shadedEndS), endS], yRange, `${COLORS.bad}24`);
    shadedEndS = endS;
  }
  plot.drawTimeAxis();
  return plot;
}

/** @param {Timeline} timeline @param {Fault[]} faults @param {number} minimumCount */
export function drawAvailability({seconds}, faults, minimumCount) {
  const points = completeSeconds(seconds, minimumCount)
    .filter(second => second.min_rate_user_epochs > 0)
    .map(second => [second.end_s - 0.5, computeAvailability([second])]);
  const lowest = Math.min(1, ...points.map(point => point[1]));
  const span = [0.001, 0.004, 0.01, 0.04, 0.1, 0.4].find(limit => lowest >= 1 - limit) || 1;
  const plot = createTimePlot("availability", seconds, faults, [1 - span, 1]);
  for (const fraction of [0, 0.5, 1]) {
    const value = 1 - span * fraction;
    plot.drawGridLine(value, `${Number((100 * value).toFixed(2))}%`);
  }
  for (const {end_s: endS} of seconds.filter(second => !second.complete))
    plot.fillRectangle([endS - 1, endS], [1 - span, 1], `${COLORS.warning}40`);
  drawLine(plot.context, points.map(([x, y]) => plot.toPixel(x, y)), COLORS.good, 2);
  const emptySummary = describeMissingSeconds(seconds) ? "Unknown" : "No minimum is admitted";
  const bound = describeMissingSeconds(seconds) && "≥ ";
  const summary = points.length === 0 ? emptySummary :
    `Worst second ${bound}${formatAvailability(lowest)} · faults are shaded`;
  setText("availability-summary", summary + describeMissingSeconds(seconds));
}

/** @param {Timeline} timeline @param {Fault[]} faults */
export function drawRestores({seconds, restore_bounds_ms: boundsMs}, faults) {
  const labels = boundsMs.map(boundMs => `≤ ${boundMs / 1000} s`);
  labels.push(`> ${boundsMs[boundsMs.length - 1] / 1000} s`);
  const plot = createTimePlot("restores", seconds, faults, [-0.5, labels.length - 0.5]);
  labels.forEach((label, bucket) => plot.drawGridLine(bucket, label));
  let slowestBucket = -1;
  for (const second of seconds) {
    second.restore_counts.forEach((count, bucket) => {
      if (count === 0) return;
      slowestBucket = Math.max(slowestBucket, bucket);
      const color = boundsMs[bucket] <= RESTORE_DEADLINE_MS ? COLORS.accent : COLORS.bad;
      const pixel = plot.toPixel(second.end_s - 0.5, bucket);
      drawDisc(plot.context, pixel, 2.5 + 2 * Math.log10(count), `${color}c0`);
    });
  }
  const count = formatCount(sumValues(seconds.flatMap(second => second.restore_counts)));
  const summary = slowestBucket < 0 ? "No restores" :
    `${count} restores, slowest ${labels[slowestBucket]} · disc size shows the count`;
  setText("restores-summary", summary + describeMissingSeconds(seconds));
}
