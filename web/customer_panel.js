// Finds customers, and shows one's position, rate and service records.

import {describeError, pollWhileVisible} from "./api.js";
import {
  createElement, createRow, formatAvailability, formatPosition, formatRate, getElement,
  getTypedElement, replaceRows, setText,
} from "./dom.js";

/** @typedef {import("./api.js").TerminalState} TerminalState */

const MAX_MATCH_COUNT = 50;
const MAX_OUTAGE_COUNT = 200;
const TYPING_PAUSE_MS = 200;
/** A search reads every customer. */
const SEARCH_PAUSE_MS = 5000;
const DETAILS_PAUSE_MS = 2000;
const MS_PER_DAY = 86400000;

/** @type {Record<string, string>} */
const CAUSE_TEXTS = {
  platform_down: "the platform was down",
  no_coverage: "no coverage",
  suspended: "suspended for lack of capacity",
  access_node_failure: "the satellite or cell failed",
  gateway_loss: "the satellite or cell reached no gateway",
  fade: "rain or blockage",
  signal_loss: "the signal was lost",
  missed_grant_map: "a grant was not renewed in time",
  grant_withdrawn: "the grant was withdrawn",
  first_grant: "waiting for the first grant",
  coverage_return: "waiting for a grant after coverage returned",
};

/** @param {TerminalState} state */
function describeRate({links, is_host_silent: isHostSilent}) {
  if (isHostSilent) return "unknown";
  // A protection copy repeats the bits of the other links.
  const rates = links.filter(link => link.origin !== "protection").map(link => link.rate_bps);
  return formatRate(rates.reduce((sum, rate) => sum + rate, 0));
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 4);
  return `${+(byteCount / 1000 ** exponent).toPrecision(4)} ${["", "k", "M", "G", "T"][exponent]}B`;
}

/** @param {TerminalState} state */
function describeState(state) {
  return [
    state.name || `User ${state.user}`,
    state.fleet && `fleet ${state.fleet}`,
    state.admission + (state.is_stale ? " (possibly outdated)" : ""),
    formatPosition([state.lat_deg, state.lon_deg], 3),
    `rate ${describeRate(state)}`,
    state.min_rate_bps > 0 ? `min ${formatRate(state.min_rate_bps)}` : "best effort",
  ].filter(Boolean).join(" · ");
}

/** @param {import("./api.js").TerminalUsage} usage */
function describeUsage(usage) {
  const omittedCount = usage.outages.length - MAX_OUTAGE_COUNT;
  return [
    `Availability ${formatAvailability(usage.availability ?? NaN)}`,
    usage.is_stale && "possibly incomplete",
    `${usage.outage_s} s of outages`,
    `${usage.unknown_s} s unknown`,
    `${formatBytes(usage.downlink_bytes)} down`,
    `${formatBytes(usage.uplink_bytes)} up`,
    omittedCount > 0 && `${omittedCount} earlier outages not shown`,
  ].filter(Boolean).join(" · ");
}

/** @param {import("./api.js").Outage} outage */
function createOutageRow({start, duration_s: durationS, cause}) {
  return createRow([new Date(start).toISOString().slice(0, 21).replace("T", " "), `${durationS} s`,
    cause in CAUSE_TEXTS ? `${CAUSE_TEXTS[cause]} (${cause})` : cause]);
}

export class CustomerPanel {
  /** @param {import("./api.js").Api} api @param {(user: number) => void} followUser */
  constructor(api, followUser) {
    this.api = api;
    this.followUser = followUser;
    this.input = getTypedElement("customer-search", HTMLInputElement);
    this.period = getTypedElement("customer-period", HTMLSelectElement);
    /** @type {?number} */
    this.user = null;
    /** Each count discards the answers to earlier requests. */
    this.searchCount = 0;
    this.detailsCount = 0;

    let typingTimer = 0;
    this.input.oninput = () => {
      clearTimeout(typingTimer);
      typingTimer = setTimeout(() => this.loadMatches(), TYPING_PAUSE_MS);
    };
    this.period.onchange = () => this.loadDetails();
    pollWhileVisible(SEARCH_PAUSE_MS, () => this.loadMatches(), () => {});
    pollWhileVisible(DETAILS_PAUSE_MS, () => this.loadDetails(), () => {});
  }

  async loadMatches() {
    const count = ++this.searchCount;
    const text = this.input.value.trim();
    const search = text && `&search=${encodeURIComponent(text)}`;
    try {
      /** @type {{terminals: TerminalState[], next_user: ?number, is_stale: boolean}} */
      const page = await this.api.getJson(`terminals?limit=${MAX_MATCH_COUNT}${search}`);
      const namedStates = text && page.next_user !== null ? await this.findName(text) : [];
      if (count !== this.searchCount) return;
      const states = [...namedStates,
        ...page.terminals.filter(state => namedStates.every(({user}) => user !== state.user))];
      replaceRows("customers", states.map(state => this.createMatchRow(state)));
      const matchCount = states.length;
      const summary = page.next_user !== null ? `The first ${matchCount} customers` :
        `${matchCount || "No"} customer${matchCount === 1 ? "" : "s"}`;
      setText("customers-summary", summary + (page.is_stale ? ", possibly outdated" : ""));
    } catch (error) {
      if (count !== this.searchCount) return;
      replaceRows("customers", []);
      setText("customers-summary", describeError(error));
    }
  }

  /**
   * Longer names can fill the first page of a search.
   * @param {string} name @returns {Promise<TerminalState[]>}
   */
  async findName(name) {
    return (await this.api.getJson(`terminals?name=${encodeURIComponent(name)}`)).terminals;
  }

  /** @param {TerminalState} state */
  createMatchRow(state) {
    const button = createElement("button", "link", state.name || `User ${state.user}`);
    button.dataset.key = String(state.user);
    button.onclick = () => this.selectUser(state.user);
    return createRow([button, state.fleet || "", state.admission,
      formatPosition([state.lat_deg, state.lon_deg], 1), describeRate(state)]);
  }

  /** @param {number} user */
  selectUser(user) {
    this.user = user;
    setText("customer-state", "Loading");
    setText("customer-usage", "");
    getElement("outages").replaceChildren();
    this.followUser(user);
    this.loadDetails();
  }

  /** The records are on this machine, so they appear even if the terminal's host is silent. */
  async loadDetails() {
    if (this.user === null) return;
    const count = ++this.detailsCount;
    const path = `terminals/${this.user}`;
    /** @param {string} id @param {Promise<string>} text */
    const showText = async (id, text) => {
      const result = await text.catch(describeError);
      if (count === this.detailsCount) setText(id, result);
    };
    const loadUsage = async () => {
      const {time} = await this.api.getJson("session");
      const firstDay = new Date(Date.parse(time) - (Number(this.period.value) - 1) * MS_PER_DAY);
      /** @type {import("./api.js").TerminalUsage} */
      const usage =
        await this.api.getJson(`${path}/usage?from=${firstDay.toISOString().slice(0, 10)}`);
      if (count === this.detailsCount) {
        const outages = usage.outages.slice(-MAX_OUTAGE_COUNT).reverse();
        replaceRows("outages", outages.map(createOutageRow));
      }
      return describeUsage(usage);
    };
    await Promise.all([showText("customer-state", this.api.getJson(path).then(describeState)),
      showText("customer-usage", loadUsage())]);
  }
}
