// Elements and text. Strings only ever become text nodes, never markup.

/**
 * @template {HTMLElement} T
 * @param {string} id @param {new () => T} type @returns {T}
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`#${id} is not a ${type.name}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/** @param {string} id @param {string} text */
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} tag @param {string} className @param {(Node | string)[]} children */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {(Node | string | (Node | string)[])[]} cells */
export function createRow(cells) {
  return createElement("tr", "", ...cells.map(cell => createElement("td", "", ...[cell].flat())));
}

/**
 * Replaces the rows of a table. The keyboard focus moves to the button with the same `data-key`,
 * or else stays at its row index.
 * @param {string} id @param {HTMLElement[]} rows
 */
export function replaceRows(id, rows) {
  const table = getElement(id);
  // Replacing a pressed button would discard its click.
  if (table.matches(":active")) return;
  if (rows.length === table.children.length &&
      rows.every((row, index) => row.isEqualNode(table.children[index]))) return;
  const previousButtons = [...table.querySelectorAll("button")];
  const focusedIndex = previousButtons.findIndex(button => button === document.activeElement);
  table.replaceChildren(...rows);
  if (focusedIndex < 0) return;
  const buttons = [...table.querySelectorAll("button")];
  const {key} = previousButtons[focusedIndex].dataset;
  table.tabIndex = -1;
  (buttons.find(button => button.dataset.key === key) ||
    buttons[Math.min(focusedIndex, buttons.length - 1)] || table).focus({preventScroll: true});
}

/** Makes a reload, as after a change of the network, keep the focus and the text being typed. */
export function restoreFocusAfterReload() {
  const {id, value} = JSON.parse(sessionStorage.getItem("focus") || "{}");
  const element = id && document.getElementById(id);
  if (element instanceof HTMLInputElement && element.type === "search") element.value = value;
  if (element) element.focus();
  addEventListener("pagehide", () => {
    const focused = document.activeElement;
    sessionStorage.setItem("focus", JSON.stringify({id: focused && focused.id,
      value: focused instanceof HTMLInputElement && focused.type === "search" && focused.value}));
  });
}

/**
 * Shows the text of `describePoint` beside the pointer, unless it is empty.
 * @param {HTMLElement} element @param {(x: number, y: number) => string} describePoint
 */
export function addTooltip(element, describePoint) {
  const tooltip = getElement("tooltip");
  element.addEventListener("pointerleave", () => { tooltip.hidden = true; });
  element.addEventListener("pointermove", event => {
    tooltip.textContent = describePoint(event.offsetX, event.offsetY);
    tooltip.hidden = !tooltip.textContent;
    tooltip.style.left = `${Math.min(event.clientX + 12, innerWidth - tooltip.offsetWidth - 8)}px`;
    tooltip.style.top = `${event.clientY - tooltip.offsetHeight - 8}px`;
  });
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {import("./api.js").Position} position @param {number} digitCount */
export function formatPosition([latDeg, lonDeg], digitCount) {
  return `${Math.abs(latDeg).toFixed(digitCount)}°${latDeg < 0 ? "S" : "N"} ` +
    `${Math.abs(lonDeg).toFixed(digitCount)}°${lonDeg < 0 ? "W" : "E"}`;
}

/**
 * Does not round, so different rates never read the same.
 * @param {number} rateBps
 */
export function formatRate(rateBps) {
  if (rateBps < 1e6) return `${rateBps / 1e3} kbit/s`;
  return `${(rateBps / 1e6).toFixed(6).replace(/0{1,5}$/, "")} Mbit/s`;
}

/**
 * Rounds down, so that only a ratio of 1 reads as 100%.
 * @param {number} ratio
 */
export function formatAvailability(ratio) {
  return Number.isNaN(ratio) ? "n/a" : `${(Math.floor(ratio * 1e5) / 1e3).toFixed(3)}%`;
}

/**
 * Returns `main.3.7` for `satellite:main.3.7`.
 * @param {string} nodeName
 */
export function removeRolePrefix(nodeName) {
  return nodeName.slice(nodeName.indexOf(":") + 1);
}
