import {describeError, pollWhileVisible} from "./api.js";
import {COLORS, Plot, drawText} from "./canvas.js";
import {addTooltip, formatRate, getTypedElement, removeRolePrefix, setText} from "./dom.js";

/** @typedef {import("./api.js").TerminalState} TerminalState */

const MIN_SPAN_S = 20;
const MAX_SPAN_S = 120;
const RECONNECT_PAUSE_MS = 300;
const POSITION_PAUSE_MS = 1000;
const LEGEND_MARGIN_PIXELS = 12;
const MAX_LABEL_LENGTH = 12;
/** @type {Record<string, string>} */
const LINK_COLORS =
  {plan: COLORS.accent, protection: "#a58bf0", restore: COLORS.warning, standby: "#6b7d99"};

/** @type {Record<string, string>} */
const REFUSAL_TEXTS = {
  no_coverage: "no access node covers the position",
  no_capacity: "the minimum does not fit, or would not after one failure",
  no_protection: "no second access node can protect the minimum",
  best_effort_floor: "best-effort users would fall below their floor",
  commit_timeout: "the region cannot commit an answer in time",
  overloaded: "the cluster is short of CPU time",
};

/** @param {import("./api.js").Link} link */
export function getLinkColor(link) {
  return LINK_COLORS[link.rate_bps > 0 ? link.origin : "standby"];
}

/**
 * Returns the first user with a minimum, or user 0.
 * @param {import("./api.js").Network} network
 */
function chooseInitialUser({populations}) {
  const population = populations.find(candidate => candidate.min_rate_count > 0);
  if (!population) return 0;
  return population.first_user + Math.ceil(population.count / population.min_rate_count) - 1;
}

/** @param {?string} reason */
function describeRefusal(reason) {
  return `refused (${reason}): ${REFUSAL_TEXTS[reason || ""]}`;
}

/** @param {TerminalState} state */
function describeUplink(state) {
  const parts = [
    state.min_uplink_bps > 0 && `min ${formatRate(state.min_uplink_bps)}`,
    state.max_uplink_bps > 0 && `max ${formatRate(state.max_uplink_bps)}`,
    state.uplink_demand_bps > 0 && `demand ${formatRate(state.uplink_demand_bps)}`,
  ].filter(Boolean);
  return parts.length > 0 &&
    `uplink ${parts.join(", ")}, granted ${formatRate(state.uplink_rate_bps)}`;
}

/** @param {TerminalState} state */
function describeTerminal(state) {
  const reason = state.reason ? ` (${state.reason})` : "";
  return [
    state.name,
    state.population,
    state.terminal_type && `type ${state.terminal_type}`,
    state.fleet && `fleet ${state.fleet}`,
    state.admission === "refused" ? describeRefusal(state.reason) : state.admission + reason,
    state.change_pending && "change pending",
    state.change_refusal && `change ${describeRefusal(state.change_refusal)}`,
    state.bottleneck && `bottleneck ${state.bottleneck.node || state.bottleneck.kind}`,
    state.min_rate_bps > 0 && `min ${formatRate(state.min_rate_bps)}`,
    state.max_rate_bps > 0 && `max ${formatRate(state.max_rate_bps)}`,
    state.priority > 0 && `priority ${state.priority}`,
    state.weight > 1 && `weight ${state.weight}`,
    `demand ${formatRate(state.demand_bps)}`,
    describeUplink(state),
  ].filter(Boolean).join(" · ");
}

/** One user's links over time, one row per access node. */
export class UserPanel {
  /**
   * @param {import("./api.js").Api} api @param {import("./api.js").Network} network
   * @param {import("./clock.js").ClusterClock} clock
   * @param {import("./beam_panel.js").BeamPanel} beamPanel
   */
  constructor(api, network, clock, beamPanel) {
    this.beamPanel = beamPanel;
    this.api = api;
    this.clock = clock;
    this.canvas = getTypedElement("user", HTMLCanvasElement);
    this.input = getTypedElement("user-id", HTMLInputElement);
    /** @type {?number} */
    this.user = null;
    this.stream = new AbortController();
    /** @type {{startS: number, endS: number, state: TerminalState}[]} */
    this.spans = [];
    /**
     * The access node of each row.
     * @type {string[]}
     */
    this.rowNames = [];
    this.plot = new Plot(this.canvas, [0, 1], [0, 1]);

    this.input.onchange = () => this.findUser(this.input.value);
    this.canvas.onclick = event => {
      const link = this.findLink(event.offsetX, event.offsetY);
      if (link) beamPanel.selectBeam(link.access_node, link.beam);
    };
    addTooltip(this.canvas, (x, y) => {
      const link = this.findLink(x, y);
      if (!link) return "";
      return `${link.name}, beam ${link.beam}\n` +
        `${formatRate(link.rate_bps)}, CQI ${link.cqi}, version ${link.version}`;
    });
    document.addEventListener("visibilitychange", () => this.stream.abort());
    this.followUser(chooseInitialUser(network));
    pollWhileVisible(RECONNECT_PAUSE_MS, () => this.readStream(), error => {
      if (!this.stream.signal.aborted) setText("user-summary", describeError(error));
    });
    // The stream reports every error that this request can have.
    pollWhileVisible(POSITION_PAUSE_MS, () => this.loadPosition(), () => {});
  }

  /** @param {number} user */
  selectUser(user) {
    this.clearSelection("Loading");
    this.user = user;
    this.input.value = String(user);
  }

  /**
   * As `selectUser`, and makes the beam panel show the user's units.
   * @param {number} user
   */
  followUser(user) {
    this.selectUser(user);
    this.beamPanel.followsUser = true;
  }

  /**
   * `text` is a user's number, or a name. A name of digits, even one in quotes, takes an
   * additional pair of quotes. Surrounding spaces are ignored unless a name has them.
   * @param {string} text
   */
  async findUser(text) {
    if (/^\s*\d+\s*$/.test(text)) return this.followUser(Number(text));
    const isQuoted = /^\s*("+)\s*\d+\s*\1\s*$/.test(text);
    const name = isQuoted ? text.trim().slice(1, -1) : text.trim();
    this.clearSelection(name ? "Loading" : "Enter a user's number or name");
    if (!name) return;
    try {
      const pages = await Promise.all([...new Set([isQuoted ? name : text, name])].map(
        candidate => this.api.getJson(`terminals?name=${encodeURIComponent(candidate)}`)));
      const terminals = pages.flatMap(page => page.terminals);
      if (terminals.length === 0) throw new Error(`No terminal has the name "${name}"`);
      if (this.input.value === text) this.followUser(terminals[0].user);
    } catch (error) {
      if (this.input.value === text) this.clearSelection(describeError(error));
    }
  }

  /** @param {string} summary */
  clearSelection(summary) {
    this.user = null;
    this.spans = [];
    this.stream.abort();
    setText("user-summary", summary);
  }

  getState() {
    const current = this.spans.find(span => span.endS === Infinity);
    return current && current.state;
  }

  /** The stream omits moves that change no link. */
  async loadPosition() {
    const state = this.getState();
    if (!state) return;
    const current = await this.api.getJson(`terminals/${this.user}`);
    Object.assign(state, {time_s: current.time_s, lat_deg: current.lat_deg,
      lon_deg: current.lon_deg});
  }

  async readStream() {
    if (this.user === null) return;
    this.stream = new AbortController();
    try {
      for await (const state of this.api.streamGrants(this.user, this.stream.signal)) {
        this.closeSpan(state.time_s);
        this.spans.push({startS: state.time_s, endS: Infinity, state});
        setText("user-summary", describeTerminal(state));
      }
    } finally {
      this.closeSpan(this.clock.getTime());
    }
  }

  /** @param {number} timeS */
  closeSpan(timeS) {
    for (const span of this.spans.slice(-1)) span.endS = Math.min(span.endS, timeS);
    this.spans = this.spans.filter(span => span.endS > timeS - MAX_SPAN_S);
  }

  /** @param {number} x @param {number} y */
  findLink(x, y) {
    const [timeS, row] = this.plot.fromPixel(x, y);
    const span = this.spans.find(({startS, endS}) => startS <= timeS && timeS < endS);
    if (!span || timeS > this.clock.getTime()) return undefined;
    return span.state.links.find(link => link.name === this.rowNames[Math.round(row)]);
  }

  /** @param {number} timeS */
  drawFrame(timeS) {
    const {spans} = this;
    const firstS = Math.max(spans.length > 0 ? spans[0].startS : timeS, timeS - MAX_SPAN_S);
    this.rowNames = [...new Set(spans.flatMap(span => span.state.links.map(link => link.name)))];
    const xRange = [firstS, Math.max(timeS, firstS + MIN_SPAN_S)];
    const yRange = [Math.max(this.rowNames.length, 4) - 0.5, -0.5];
    const plot = this.plot = new Plot(this.canvas, xRange, yRange, 80, 20);
    plot.drawTimeAxis();
    this.rowNames.forEach((name, row) =>
      plot.drawGridLine(row, removeRolePrefix(name).slice(0, MAX_LABEL_LENGTH)));
    for (const {startS, endS, state} of spans) {
      for (const link of state.links) {
        const row = this.rowNames.indexOf(link.name);
        const halfHeight = Math.min(0.05 + 0.13 * Math.log10(1 + link.rate_bps / 3e4), 0.45);
        plot.fillRectangle([startS, Math.min(endS, timeS)], [row + halfHeight, row - halfHeight],
          getLinkColor(link));
      }
    }
    let legendX = LEGEND_MARGIN_PIXELS;
    for (const [name, color] of Object.entries(LINK_COLORS)) {
      drawText(plot.context, `■ ${name}`, legendX, 8, "left", color);
      legendX += plot.context.measureText(`■ ${name}`).width + 10;
    }
  }
}
