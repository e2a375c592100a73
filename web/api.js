// Access to the HTTP API. The types are the parts of openapi.yaml that the dashboard reads.

/**
 * @typedef {[latDeg: number, lonDeg: number]} Position
 * @typedef {{name: string, first_user: number, count: number, min_rate_count: number,
 *   customer_hosts: number}} Population
 * @typedef {{scenario: string, version: string, start: string, user_count: number,
 *   access_nodes: string[], gateways: {name: string, zone: string, position: Position}[],
 *   payloads: {name: string, beam_columns: number, beam_rows: number, bandwidth_mhz: number,
 *   feeder_bps: ?number, inter_satellite_links: boolean,
 *   access_nodes: number[]}[],
 *   populations: Population[], regions: {centre: Position, tiles: number[][]}[]}} Network
 * @typedef {{region: number, leader: ?string, term: ?number, user_count: ?number,
 *   has_leader: boolean, has_spare_voter: ?boolean, has_gateway_contact: ?boolean,
 *   replicas: {name: string, site: string, state: string}[]}} RegionStatus
 * @typedef {{name: string, capacity_bps: number, leased_bps: number, floor_bps: number,
 *   is_full: boolean}} GatewayLoad
 * @typedef {{time_s: number, admitted_users: number, refused_users: number, min_rate_users: number,
 *   min_rate_users_served: number, gateway_count: number, down_nodes: string[],
 *   serving: boolean, reason: ?string, unknown_users: number, min_rate_users_unknown: number,
 *   down_hosts: string[], has_registry_leader: ?boolean,
 *   has_complete_counts: boolean, gateway_loads: GatewayLoad[],
 *   network_version: string, is_partial: boolean, regions: RegionStatus[]}} Status
 * @typedef {{state: string, is_isolated: boolean, link_count: number, max_beam_load: number,
 *   position: ?Position, next_position: ?Position}} AccessNode
 * @typedef {{time_s: number, next_time_s: number, access_nodes: AccessNode[]}} AccessNodeList
 * @typedef {{end_s: number, min_rate_user_epochs: number, unserved_user_epochs: number,
 *   complete: boolean, restore_counts: number[]}} Second
 * @typedef {{restore_bounds_ms: number[], seconds: Second[]}} Timeline
 * @typedef {{start_s: number, end_s: ?number, action: string, node: string}} Fault
 * @typedef {{occupied_units: number[], users: number[], first_units: number[],
 *   unit_counts: number[], origins: string[]}} Beam
 * @typedef {{access_node: number, name: string, beam: number, cqi: number, version: number,
 *   origin: string, rate_bps: number}} Link
 * @typedef {{time_s: number, population: string, admission: string, reason: ?string,
 *   min_rate_bps: number, demand_bps: number, lat_deg: number, lon_deg: number,
 *   priority: number, weight: number, max_rate_bps: number, change_pending: boolean,
 *   min_uplink_bps: number, max_uplink_bps: number, uplink_demand_bps: number,
 *   uplink_rate_bps: number,
 *   bottleneck: ?{kind: string, node: ?string, time_s: number},
 *   change_refusal: ?string, name: ?string, fleet: ?string, links: Link[], user: number,
 *   terminal_type: ?string, is_stale: boolean, is_host_silent: boolean}} TerminalState
 * @typedef {{start: string, duration_s: number, cause: string}} Outage
 * @typedef {{availability: ?number, outage_s: number, unknown_s: number, downlink_bytes: number,
 *   uplink_bytes: number, outages: Outage[], is_stale: boolean}} TerminalUsage
 * @typedef {{access: string, fleet: ?string, time: string, has_verdict: boolean}} Session
 * @typedef {{result: string, directory: string, invalid_reasons: string[], warnings: string[],
 *   violations: Record<string, number>, min_rate_availability: ?number}} Verdict
 * @typedef {{position: Position, region: number, problem: string, reason: ?string,
 *   user_count: number, example_user: number}} TileProblem
 */

const RESPONSE_TIMEOUT_MS = 10000;

export class AuthenticationError extends Error {}
export class ConnectionError extends Error {}

/**
 * Returns the result of `promise`, or aborts `request` and throws if that takes too long.
 * @template T
 * @param {Promise<T>} promise @param {AbortController} request @returns {Promise<T>}
 */
function awaitResponse(promise, request) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => {
      reject(new Error(`no answer within ${RESPONSE_TIMEOUT_MS / 1000} s`));
      request.abort();
    }, RESPONSE_TIMEOUT_MS);
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

export class Api {
  /** @param {string} token */
  constructor(token) {
    // `fetch` throws on other characters, as it does on a failed connection.
    if (!/^[ -~]*$/.test(token)) throw new AuthenticationError("the token is not printable ASCII");
    this.headers = {Authorization: `Bearer ${token}`};
  }

  /** @param {string} path @param {RequestInit} options */
  async sendRequest(path, options) {
    const response = await fetch(`v1/${path}`, {...options, headers: this.headers}).catch(() => {
      throw new ConnectionError("the server cannot be reached");
    });
    if (response.ok) return response;
    const {message} = (await response.json()).error;
    throw response.status === 401 ? new AuthenticationError(message) : new Error(message);
  }

  /** @param {string} path @param {RequestInit} options */
  getJson(path, options = {}) {
    const request = new AbortController();
    const response = this.sendRequest(path, {...options, signal: request.signal});
    return awaitResponse(response.then(result => result.json()), request);
  }

  /** @param {{action: string, target: string, duration_s: number}} fault */
  injectFault(fault) {
    return this.getJson("faults", {method: "POST", body: JSON.stringify(fault)});
  }

  /**
   * @param {number} user @param {AbortSignal} signal
   * @returns {AsyncGenerator<TerminalState>}
   */
  async* streamGrants(user, signal) {
    const request = new AbortController();
    signal.addEventListener("abort", () => request.abort());
    const response = this.sendRequest(`terminals/${user}/grants`, {signal: request.signal});
    const {body} = await awaitResponse(response, request);
    if (!body) return;
    const reader = body.pipeThrough(new window.TextDecoderStream()).getReader();
    const readChunk = () => awaitResponse(reader.read(), request);
    let incompleteLine = "";
    for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
      const lines = (incompleteLine + chunk.value).split("\n");
      incompleteLine = lines.pop() || "";
      for (const event of lines.filter(Boolean).map(line => JSON.parse(line))) {
        if (event.error) throw new Error(event.error.message);
        yield event;
      }
    }
  }
}

let isPollingSuspended = false;

/** @param {boolean} isSuspended */
export function suspendPolling(isSuspended) {
  isPollingSuspended = isSuspended;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * Repeats `task` with `pauseMs` between calls, while the page is visible and the cluster runs.
 * @param {number} pauseMs @param {() => Promise<void>} task
 * @param {(error: unknown) => void} handleError
 */
export async function pollWhileVisible(pauseMs, task, handleError) {
  for (;;) {
    await new Promise(requestAnimationFrame);  // A hidden page gets no frames.
    if (isPollingSuspended) continue;
    await task().catch(error => isPollingSuspended || handleError(error));
    await new Promise(resolve => setTimeout(resolve, pauseMs));
  }
}
