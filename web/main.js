import {Api, AuthenticationError, describeError} from "./api.js";
import {loadLand} from "./base_map.js";
import {BeamPanel} from "./beam_panel.js";
import {ClusterClock} from "./clock.js";
import {ConnectionMonitor} from "./connection.js";
import {CustomerPanel} from "./customer_panel.js";
import {
  formatCount, getElement, getTypedElement, restoreFocusAfterReload, setText,
} from "./dom.js";
import {addFaultControls, showFaults} from "./fault_panel.js";
import {MapPanel} from "./map_panel.js";
import {drawAvailability, drawRestores} from "./service_plots.js";
import {showHealth, showRegions, showSummary} from "./status_panels.js";
import {showWorstTiles} from "./tiles_panel.js";
import {UserPanel} from "./user_panel.js";
import {followRun} from "./verdict.js";

/** @typedef {import("./api.js").Network} Network */

const STATUS_PAUSE_MS = 1000;
const ACCESS_NODE_PAUSE_MS = 2000;
const WORST_TILES_PAUSE_MS = 2000;
const CONNECTION_PAUSE_MS = 250;
const TOKEN_PREFIX = "#token=";
const WRONG_TOKEN_TEXT = "The token is wrong. Without --token-file, each start makes a new one.";

/**
 * Counts only the access nodes in service, which are those with a position.
 * @param {Network} network @param {import("./api.js").AccessNode[]} nodes
 */
function showScenario(network, nodes) {
  const names = network.access_nodes.filter((_, index) => nodes[index].position);
  const satelliteCount = names.filter(name => name.startsWith("satellite:")).length;
  setText("scenario", `${network.scenario} · ${formatCount(satelliteCount)} satellites` +
    ` · ${formatCount(names.length - satelliteCount)} cells` +
    ` · ${formatCount(network.gateways.length)} gateways`);
}

class Dashboard {
  /** @param {Api} api @param {Network} network @param {Path2D} land */
  constructor(api, network, land) {
    this.api = api;
    this.network = network;
    this.clock = new ClusterClock();
    this.connection = new ConnectionMonitor(error => this.handleError(error));
    this.hasBeenDisconnected = false;
    /** @type {BeamPanel} */
    this.beam = new BeamPanel(api, network, user => this.user.selectUser(user));
    this.user = new UserPanel(api, network, this.clock, this.beam);
    this.map = new MapPanel(network, land, node => this.beam.selectBeam(node), api);
    this.customers = new CustomerPanel(api, user => this.user.followUser(user));
    document.title = `${network.scenario} · Skylease`;
  }

  startUpdates() {
    this.connection.startPolling(STATUS_PAUSE_MS, () => this.loadStatus());
    this.connection.startPolling(ACCESS_NODE_PAUSE_MS, () => this.loadAccessNodes());
    this.connection.startPolling(WORST_TILES_PAUSE_MS, () => this.loadWorstTiles());
    this.drawFrames();
  }

  /** @param {unknown} error */
  handleError(error) {
    this.hasBeenDisconnected = true;
    // A restarted cluster has a new token, which the reloaded page asks for.
    if (error instanceof AuthenticationError) location.reload();
  }

  /** An operator can change the network, and another cluster can take the address. */
  async reloadIfNetworkChanged() {
    const network = await this.api.getJson("network");
    this.network.version = network.version;
    if (JSON.stringify(network) !== JSON.stringify(this.network)) location.reload();
    this.hasBeenDisconnected = false;
  }

  async loadStatus() {
    const [status, timeline, {faults, unreachable_hosts: hostErrors}] =
      await Promise.all(["status", "timeline", "faults"].map(path => this.api.getJson(path)));
    const hasNewVersion = status.network_version !== this.network.version;
    if (this.hasBeenDisconnected || hasNewVersion) await this.reloadIfNetworkChanged();
    this.clock.addSample(status.time_s);
    const silentHosts = Object.keys(hostErrors).join(", ");
    setText("faults-title", silentHosts ? `Faults, unknown on ${silentHosts}` : "Faults");
    this.map.downNodes = status.down_nodes;
    this.map.gatewayLoads = status.gateway_loads;
    showSummary(status, this.map.nodes.access_nodes, timeline.seconds);
    showHealth(status, this.map.nodes.access_nodes, faults);
    showRegions(status.regions);
    showFaults(faults);
    drawAvailability(timeline, faults, status.min_rate_users);
    drawRestores(timeline, faults);
  }

  async loadAccessNodes() {
    /** @type {import("./api.js").AccessNodeList} */
    const nodes = await this.api.getJson("access-nodes");
    // An operator has changed the network.
    if (nodes.access_nodes.length !== this.network.access_nodes.length) return location.reload();
    this.map.nodes = nodes;
    showScenario(this.network, nodes.access_nodes);
    const loads = nodes.access_nodes.map(node => node.max_beam_load * node.link_count);
    const maxLoad = Math.max(...loads);
    if (this.beam.selection.node < 0 && maxLoad > 0) this.beam.showBeam(loads.indexOf(maxLoad));
  }

  async loadWorstTiles() {
    const list = await this.api.getJson("worst-tiles");
    this.map.worstTiles = list.tiles;
    showWorstTiles(list, user => this.user.followUser(user));
  }

  drawFrames() {
    requestAnimationFrame(() => this.drawFrames());
    const timeS = this.clock.getTime();
    this.map.drawFrame(timeS, this.beam.selection.node, this.user.getState());
    this.user.drawFrame(timeS);
    this.beam.markUser(this.user.user, this.user.getState());
    this.connection.showState();
    const date = new Date(Date.parse(this.network.start) + 1000 * timeS).toISOString();
    setText("clock", `${date.slice(0, 10)} ${date.slice(11, 19)} UTC · ${Math.floor(timeS)} s`);
  }
}

/**
 * A fleet's token reads nothing but its customers.
 * @param {Api} api @param {string} fleet
 */
function showFleet(api, fleet) {
  const connection = new ConnectionMonitor(error => {
    if (error instanceof AuthenticationError) location.reload();
  });
  connection.startPolling(STATUS_PAUSE_MS, async () => {
    const {time} = await api.getJson("session");
    setText("clock", `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`);
  });
  setInterval(() => connection.showState(), CONNECTION_PAUSE_MS);
  setText("scenario", `Fleet ${fleet}`);
  document.title = `${fleet} · Skylease`;
  return new CustomerPanel(api, () => {});
}

/** @param {Api} api @param {import("./api.js").Session} session */
async function showCluster(api, session) {
  const [network, land] = await Promise.all([api.getJson("network"), loadLand()]);
  getElement("dashboard").hidden = false;
  const dashboard = new Dashboard(api, network, land);
  dashboard.startUpdates();
  if (session.access === "full") addFaultControls(api, network);
  if (session.has_verdict) followRun(api, dashboard.connection);
}

/** @param {string} token */
async function connectDashboard(token) {
  try {
    const api = new Api(token);
    /** @type {import("./api.js").Session} */
    const session = await api.getJson("session");
    if (session.fleet === null) await showCluster(api, session);
    else showFleet(api, session.fleet);
    sessionStorage.setItem("token", token);
    getElement("support").hidden = false;
    restoreFocusAfterReload();
  } catch (error) {
    showLogin(error instanceof AuthenticationError ? WRONG_TOKEN_TEXT : describeError(error));
  }
}

/** @param {string} message */
function showLogin(message) {
  const form = getElement("login");
  form.hidden = false;
  setText("login-error", message);
  form.onsubmit = event => {
    event.preventDefault();
    form.hidden = true;
    connectDashboard(getTypedElement("token", HTMLInputElement).value.trim());
  };
}

/** Removes a token from the address bar, where it would be copied with the URL. */
function takeToken() {
  if (!location.hash.startsWith(TOKEN_PREFIX)) return sessionStorage.getItem("token");
  const token = location.hash.slice(TOKEN_PREFIX.length);
  history.replaceState(null, "", location.pathname);
  return token;
}

const initialToken = takeToken();
if (initialToken) connectDashboard(initialToken);
else showLogin("");
