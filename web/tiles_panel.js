// The tiles in which users lack service, and why.

import {getCategoryColor} from "./canvas.js";
import {createElement, createRow, formatCount, getElement, setText} from "./dom.js";

/** @typedef {import("./api.js").TileProblem} TileProblem */

/** @type {Record<string, string>} */
const PROBLEM_TEXTS = {
  suspended: "minimum suspended",
  unserved: "minimum not served",
  unanswered: "request not answered",
};

/** @param {import("./api.js").Position} position */
function formatPosition([latDeg, lonDeg]) {
  return `${Math.abs(latDeg).toFixed(1)}°${latDeg < 0 ? "S" : "N"} ` +
    `${Math.abs(lonDeg).toFixed(1)}°${lonDeg < 0 ? "W" : "E"}`;
}

/** @param {TileProblem} tile @param {(user: number) => void} selectUser */
function createTileRow(tile, selectUser) {
  const swatch = Object.assign(createElement("i", "swatch"), {title: `region ${tile.region}`});
  swatch.style.background = getCategoryColor(tile.region);
  const button = createElement("button", "", swatch, formatPosition(tile.position));
  button.title = `Follow user ${tile.example_user}`;
  button.onclick = () => selectUser(tile.example_user);
  const problem = PROBLEM_TEXTS[tile.problem] || `${tile.problem} (${tile.reason})`;
  return createRow([button, formatCount(tile.user_count), problem]);
}

/**
 * @param {{complete: boolean, tiles: TileProblem[]}} list
 * @param {(user: number) => void} selectUser
 */
export function showWorstTiles({complete, tiles}, selectUser) {
  const table = getElement("tiles");
  // Replacing a pressed button would discard its click.
  if (table.matches(":active")) return;
  table.replaceChildren(...tiles.map(tile => createTileRow(tile, selectUser)));
  const summary = tiles.length > 0 ? "Click a position to follow one of its users" :
    "Every request is admitted and every minimum is served";
  setText("tiles-summary", complete ? summary : "Incomplete: a terminal host did not answer");
}
