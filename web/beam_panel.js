import {describeError, pollWhileVisible} from "./api.js";
import {COLORS, Plot, drawText, getCategoryColor} from "./canvas.js";
import {addTooltip, formatCount, getTypedElement, setText} from "./dom.js";

const BLOCK_COUNT = 100;
const SLOT_COUNT = 100;
const POLL_PAUSE_MS = 500;
const MARK_COLOR = "#ffffff";

/** @param {Plot} plot @param {{start: number, end: number}} range @param {string} color */
function fillUnits(plot, {start, end}, color) {
  for (let block = Math.floor(start / SLOT_COUNT); block * SLOT_COUNT < end; ++block) {
    const slots = [start, end].map(unit => unit - block * SLOT_COUNT);
    plot.fillRectangle(slots, [block, block + 1], color);
  }
}

/** The block-by-slot grid of one beam. */
export class BeamPanel {
  /**
   * @param {import("./api.js").Api} api @param {import("./api.js").Network} network
   * @param {(user: number) => void} selectUser
   */
  constructor(api, network, selectUser) {
    this.api = api;
    this.canvas = getTypedElement("beam", HTMLCanvasElement);
    this.nodeSelect = getTypedElement("beam-node", HTMLSelectElement);
    this.beamSelect = getTypedElement("beam-index", HTMLSelectElement);
    this.selection = {node: -1, beam: 0, followsLoad: true};
    /** @type {{user: number, start: number, end: number, origin: string}[]} */
    this.ranges = [];
    /** @type {?number} */
    this.markedUser = null;
    /** Whether the panel changes to a beam in which the marked user has units. */
    this.followsUser = false;
    this.plot = this.drawGrid();

    for (const name of network.access_nodes) this.nodeSelect.add(new Option(name));
    this.nodeSelect.onchange = () => this.selectBeam(this.nodeSelect.selectedIndex);
    this.beamSelect.onchange =
      () => this.selectBeam(this.selection.node, this.beamSelect.selectedIndex);
    this.canvas.onclick = event => {
      const range = this.findRange(event.offsetX, event.offsetY);
      if (range) selectUser(range.user);
    };
    addTooltip(this.canvas, (x, y) => {
      const range = this.findRange(x, y);
      if (!range) return "";
      return `user ${range.user}, ${range.origin}\nunits [${range.start}, ${range.end})`;
    });
    pollWhileVisible(POLL_PAUSE_MS, () => this.loadBeam(),
      error => this.showRanges([], describeError(error)));
  }

  /**
   * As `showBeam`, and stops following the marked user.
   * @param {number} node @param {?number} beam
   */
  selectBeam(node, beam = null) {
    this.followsUser = false;
    this.showBeam(node, beam);
  }

  /**
   * Without `beam`, the panel follows the load from beam to beam as the satellite moves.
   * @param {number} node @param {?number} beam
   */
  showBeam(node, beam = null) {
    this.selection = {node, beam: beam || 0, followsLoad: beam === null};
    this.nodeSelect.selectedIndex = node;
    this.showRanges([], "Loading");
  }

  /** @returns {Promise<void>} */
  async loadBeam() {
    const {selection} = this;
    if (selection.node < 0) return;
    const path = `access-nodes/${selection.node}/beams/${selection.beam}`;
    /** @type {import("./api.js").Beam} */
    const beam = await this.api.getJson(path);
    if (selection !== this.selection) return;
    const loads = beam.occupied_units;
    if (selection.followsLoad && loads[selection.beam] < Math.max(...loads) / 2) {
      selection.beam = loads.indexOf(Math.max(...loads));
      return this.loadBeam();
    }
    if (this.beamSelect.length !== loads.length) {
      this.beamSelect.replaceChildren(...loads.map((_, index) => new Option(String(index))));
    }
    // Assigning the same index would reset the highlight in an open list.
    if (this.beamSelect.selectedIndex !== selection.beam) {
      this.beamSelect.selectedIndex = selection.beam;
    }
    const ranges = beam.first_units.map((start, index) => ({
      start,
      end: start + beam.unit_counts[index],
      user: beam.users[index],
      origin: beam.origins[index],
    }));
    const unitCount = formatCount(beam.unit_counts.reduce((sum, count) => sum + count, 0));
    const userCount = formatCount(new Set(beam.users).size);
    this.showRanges(ranges, `${unitCount} units granted to ${userCount} users · copies are dimmed`);
  }

  /** @param {BeamPanel["ranges"]} ranges @param {string} summary */
  showRanges(ranges, summary) {
    this.ranges = ranges;
    setText("beam-summary", summary);
    this.plot = this.drawGrid();
  }

  /** @param {import("./api.js").Link[]} links */
  followLinks(links) {
    const {node, beam} = this.selection;
    const granted = links.filter(link => link.rate_bps > 0 && link.origin !== "protection");
    const isShown = granted.some(link => link.access_node === node && link.beam === beam);
    if (granted.length > 0 && !isShown) this.showBeam(granted[0].access_node, granted[0].beam);
  }

  /** @param {?number} user @param {import("./api.js").TerminalState=} state */
  markUser(user, state) {
    if (this.followsUser && state) this.followLinks(state.links);
    if (user === this.markedUser) return;
    this.markedUser = user;
    this.plot = this.drawGrid();
  }

  /** @param {number} x @param {number} y */
  findRange(x, y) {
    const [slot, block] = this.plot.fromPixel(x, y).map(Math.floor);
    if (slot < 0 || slot >= SLOT_COUNT) return undefined;
    const unit = block * SLOT_COUNT + slot;
    return this.ranges.find(range => range.start <= unit && unit < range.end);
  }

  drawGrid() {
    const plot = new Plot(this.canvas, [0, SLOT_COUNT], [0, BLOCK_COUNT], 62);
    for (const index of [0, 25, 50, 75, 99]) {
      plot.drawGridLine(index + 0.5, `block ${index}`);
      plot.drawTickLabel(index + 0.5, index === 0 ? "slot 0" : String(index));
    }
    plot.fillRectangle(plot.xRange, plot.yRange, COLORS.background);
    const markedRanges = this.ranges.filter(range => range.user === this.markedUser);
    const opacity = markedRanges.length > 0 ? 0.6 : 1;
    for (const range of this.ranges) {
      plot.context.globalAlpha = opacity * (range.origin === "protection" ? 0.35 : 1);
      fillUnits(plot, range, getCategoryColor(range.user));
    }
    plot.context.globalAlpha = 1;
    for (const range of markedRanges) {
      fillUnits(plot, range, MARK_COLOR);
      const [x, y] = plot.toPixel(SLOT_COUNT, Math.floor(range.start / SLOT_COUNT) + 0.5);
      drawText(plot.context, "◀", x + 2, y, "left", MARK_COLOR);
    }
    const unitCount = markedRanges.reduce((sum, range) => sum + range.end - range.start, 0);
    const user = `user ${this.markedUser}`;
    const mark = unitCount > 0 ?
      `◀ white: ${formatCount(unitCount)} units of ${user}` : `${user} has no units here`;
    setText("beam-mark", this.markedUser === null ? "" : mark);
    return plot;
  }
}
