// The health badge, the summary row and the table of regions.

import {getCategoryColor} from "./canvas.js";
import {
  createElement, createRow, formatAvailability, formatCount, getElement, setText,
} from "./dom.js";
import {computeAvailability} from "./service_plots.js";

/** @typedef {import("./api.js").Status} Status */
/** @typedef {import("./api.js").AccessNode} AccessNode */

/** @param {string} label @param {string} value */
function createFigure(label, value, suffix = "", className = "") {
  return createElement("div", "", createElement("dt", "", label),
    createElement("dd", className, value, createElement("small", "", suffix)));
}

/** @param {string} label @param {number} count @param {number} total */
function createFraction(label, count, total) {
  const className = count < total ? "degraded" : "";
  return createFigure(label, formatCount(count), ` of ${formatCount(total)}`, className);
}

/** @param {Status} status @param {string} role */
function countDownNodes(status, role) {
  return status.down_nodes.filter(name => name.startsWith(`${role}:`)).length;
}

/**
 * @param {Status} status @param {AccessNode[]} nodes @param {import("./api.js").Fault[]} faults
 */
export function showHealth(status, nodes, faults) {
  const [gatewayCount, controllerCount] =
    ["gateway", "controller"].map(role => countDownNodes(status, role));
  const hostCount = status.down_nodes.length - gatewayCount - controllerCount;
  const leaderlessCount = status.regions.filter(region => region.leader === null).length;
  const problems = Object.entries({
    "regions without a leader": leaderlessCount,
    "gateways down": gatewayCount,
    "controllers down": controllerCount,
    "terminal hosts down": hostCount,
    "access nodes down": nodes.filter(node => node.state === "down").length,
    "active faults": faults.filter(fault => fault.end_s === null).length,
  }).filter(([, count]) => count > 0).map(([label, count]) => `${label} ${formatCount(count)}`);
  const hasOutage = (gatewayCount > 0 && gatewayCount === status.gateway_count) ||
    (status.min_rate_users > 0 && status.min_rate_users_served === 0);
  const state = hasOutage ? "Outage" : problems.length > 0 ? "Degraded" : "Healthy";
  getElement("health").className = state.toLowerCase();
  setText("health", problems.length > 0 ? `${state}: ${problems.join(", ")}` : state);
}

/**
 * @param {Status} status @param {AccessNode[]} nodes @param {import("./api.js").Second[]} seconds
 */
export function showSummary(status, nodes, seconds) {
  const [upCount, downCount] =
    ["up", "down"].map(state => nodes.filter(node => node.state === state).length);
  const leaderCount = status.regions.filter(region => region.leader !== null).length;
  getElement("summary").replaceChildren(
    createFigure("Admitted users", formatCount(status.admitted_users),
      ` and ${formatCount(status.refused_users)} refused`),
    createFraction("Minimums served", status.min_rate_users_served, status.min_rate_users),
    createFigure(`Availability, last ${seconds.length} s`,
      formatAvailability(computeAvailability(seconds))),
    createFigure("Links", formatCount(nodes.reduce((sum, node) => sum + node.link_count, 0))),
    createFraction("Access nodes up", upCount, upCount + downCount),
    createFraction("Gateways up", status.gateway_count - countDownNodes(status, "gateway"),
      status.gateway_count),
    createFraction("Regions with a leader", leaderCount, status.regions.length));
}

/** @param {import("./api.js").RegionStatus} region */
function createRegionRow(region) {
  const swatch = createElement("i", "swatch");
  swatch.style.background = getCategoryColor(region.region);
  const leader = region.replicas.find(replica => replica.name === region.leader);
  const replicas = region.replicas.map(({name, site, state}) =>
    Object.assign(createElement("i", `replica ${state}`), {title: `${name} at ${site}: ${state}`}));
  return createRow([[swatch, String(region.region)],
    leader ? `${leader.name} ${leader.site}` : createElement("span", "error", "none"),
    String(region.term), formatCount(region.user_count), replicas]);
}

/** @param {import("./api.js").RegionStatus[]} regions */
export function showRegions(regions) {
  getElement("regions").replaceChildren(...regions.map(createRegionRow));
}
