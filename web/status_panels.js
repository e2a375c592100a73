// The health badge, the summary row and the table of regions.

import {getCategoryColor} from "./canvas.js";
import {
  createElement, createRow, formatAvailability, formatCount, getElement, setText,
} from "./dom.js";
import {computeAvailabilityBound, describeMissingSeconds} from "./service_plots.js";

/** @typedef {import("./api.js").Status} Status */
/** @typedef {import("./api.js").AccessNode} AccessNode */

/** The threshold of the alert SkyleaseAvailabilityLow. */
const MAX_HEALTHY_UNSERVED_SHARE = 0.001;
const MAX_DEGRADED_UNSERVED_SHARE = 0.5;

/** @param {string} label @param {string} value */
function createFigure(label, value, suffix = "", className = "") {
  return createElement("div", "", createElement("dt", "", label),
    createElement("dd", className, value, createElement("small", "", suffix)));
}

/** @param {string} label @param {number} count @param {number} total */
function createFraction(label, count, total, isolatedCount = 0) {
  const className = count < total || isolatedCount > 0 ? "degraded" : "";
  const isolated = isolatedCount > 0 ? ` · ${formatCount(isolatedCount)} isolated` : "";
  return createFigure(label, formatCount(count), ` of ${formatCount(total)}${isolated}`, className);
}

/** @param {import("./api.js").GatewayLoad[]} loads */
function createGatewayFigures(loads) {
  const fullCount = loads.filter(load => load.is_full).length;
  return loads.length === 0 ? [] :
    [createFigure("Gateways full", formatCount(fullCount), ` of ${formatCount(loads.length)}`)];
}

/** @param {?number} count */
function formatKnownCount(count) {
  return count === null ? "unknown" : formatCount(count);
}

/** @param {Status} status */
function createUserFigures(status) {
  const bound = status.has_complete_counts ? "" : "≥ ";
  /** @param {number} count */
  const describeUnknown = count => count > 0 ? ` · ${formatCount(count)} unknown` : "";
  const hasSilentHost = countDownNodes(status, "terminal_host") > 0;
  const isServed = status.has_complete_counts &&
    status.min_rate_users_served >= status.min_rate_users;
  return [
    createFigure("Admitted users", bound + formatCount(status.admitted_users),
      hasSilentHost ? " · refusals unknown" : ` and ${formatCount(status.refused_users)} refused`),
    createFigure("Minimums served", formatCount(status.min_rate_users_served),
      ` of ${bound}${formatCount(status.min_rate_users)}` +
      describeUnknown(status.min_rate_users_unknown), isServed ? "" : "degraded")];
}

/** @param {Status} status @param {string} role */
function countDownNodes(status, role) {
  return status.down_nodes.filter(name => name.startsWith(`${role}:`)).length;
}

/**
 * @param {Status} status @param {AccessNode[]} nodes @param {import("./api.js").Fault[]} faults
 */
export function showHealth(status, nodes, faults) {
  const leaderlessCount = status.regions.filter(region => !region.has_leader).length;
  const unknownCount = status.min_rate_users_unknown;
  const unservedCount = status.min_rate_users - status.min_rate_users_served - unknownCount;
  const unservedShare = (unservedCount + unknownCount) / Math.max(status.min_rate_users, 1);
  const problems = Object.entries({
    "regions without a leader": leaderlessCount,
    "leaders that reach no gateway":
      status.regions.filter(region => region.has_gateway_contact === false).length,
    "gateways down": countDownNodes(status, "gateway"),
    "controllers down": countDownNodes(status, "controller"),
    "terminal hosts down": countDownNodes(status, "terminal_host"),
    "registry replicas down": countDownNodes(status, "registry"),
    "API agents down": countDownNodes(status, "api_agent"),
    "access nodes down": nodes.filter(node => node.state === "down").length,
    "access nodes isolated": nodes.filter(node => node.is_isolated).length,
    "minimums unserved": unservedShare > MAX_HEALTHY_UNSERVED_SHARE ? unservedCount : 0,
    "minimums unknown": unservedShare > MAX_HEALTHY_UNSERVED_SHARE ? unknownCount : 0,
    "regions without a spare voter":
      status.regions.filter(region => region.has_spare_voter === false).length,
    "active faults": faults.filter(fault => fault.end_s === null).length,
  }).filter(([, count]) => count > 0).map(([label, count]) => `${label} ${formatCount(count)}`);
  if (status.has_registry_leader === false) problems.unshift("the registry has no leader");
  const downHosts = status.down_hosts.join(", ");
  if (downHosts) problems.unshift(`hosts down (${downHosts})`);
  if (status.reason) problems.unshift(`not serving (${status.reason})`);
  const hasOutage = !status.serving || unservedShare > MAX_DEGRADED_UNSERVED_SHARE;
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
  const {regions} = status;
  const availability = computeAvailabilityBound(seconds, status.min_rate_users);
  const missingSeconds = describeMissingSeconds(seconds);
  const leaderCount = regions.filter(region => region.has_leader).length;
  getElement("summary").replaceChildren(
    ...createUserFigures(status),
    createFigure(`Availability, last ${seconds.length} s`,
      (missingSeconds && "≥ ") + formatAvailability(availability), missingSeconds,
      missingSeconds && "degraded"),
    createFigure("Links", formatCount(nodes.reduce((sum, node) => sum + node.link_count, 0))),
    createFraction("Access nodes up", upCount, upCount + downCount,
      nodes.filter(node => node.is_isolated).length),
    createFraction("Gateways up", status.gateway_count - countDownNodes(status, "gateway"),
      status.gateway_count),
    ...createGatewayFigures(status.gateway_loads),
    createFraction("Regions with a leader", leaderCount, regions.length));
}

/** @param {import("./api.js").RegionStatus} region */
function createRegionRow(region) {
  const swatch = createElement("i", "swatch");
  swatch.style.background = getCategoryColor(region.region);
  const leader = region.replicas.find(replica => replica.name === region.leader);
  const replicas = region.replicas.map(({name, site, state}) =>
    Object.assign(createElement("i", `replica ${state}`), {title: `${name} at ${site}: ${state}`}));
  const absentLeader = region.has_leader ? "unknown" : createElement("span", "error", "none");
  return createRow([[swatch, String(region.region)],
    leader ? `${leader.name} ${leader.site}` : absentLeader,
    String(region.term ?? "unknown"), formatKnownCount(region.user_count), replicas]);
}

/** @param {import("./api.js").RegionStatus[]} regions */
export function showRegions(regions) {
  getElement("regions").replaceChildren(...regions.map(createRegionRow));
}
