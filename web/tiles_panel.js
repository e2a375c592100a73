// The tiles in which users lack service, and why.

import {getCategoryColor} from "./canvas.js";
import {
  createElement, createRow, formatCount, formatPosition, replaceRows, setText,
} from "./dom.js";

/** @typedef {import("./api.js").TileProblem} TileProblem */

/** @type {Record<string, string>} */
const PROBLEM_TEXTS = {
  suspended: "minimum suspended",
  unserved: "minimum not served",
  unanswered: "request not answered",
};

/** @param {TileProblem} tile @param {(user: number) => void} selectUser */
function createTileRow(tile, selectUser) {
  const swatch = Object.assign(createElement("i", "swatch"), {title: `region ${tile.region}`});
  swatch.style.background = getCategoryColor(tile.region);
  const button = createElement("button", "link", swatch, formatPosition(tile.position, 1));
  button.dataset.key = `${tile.position} ${tile.problem}`;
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
  replaceRows("tiles", tiles.map(tile => createTileRow(tile, selectUser)));
  const summary = tiles.length > 0 ? "Click a position to follow one of its users" :
    "Every request is admitted and every minimum is served";
  setText("tiles-summary", complete ? summary : "Incomplete: a terminal host did not answer");
}
