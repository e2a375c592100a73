// The end of a `run`, whose server exits once it has given the verdict.

import {suspendPolling} from "./api.js";
import {formatAvailability, formatCount, getElement, setText} from "./dom.js";

const RETRY_PAUSE_MS = 1000;

/** @type {Record<string, string>} */
const RESULT_TEXTS = {
  pass: "PASS: all five promises were kept",
  fail: "FAIL",
  invalid: "INVALID",
  not_checked: "The run was not checked; use `skylease check`",
};

/** @param {?import("./api.js").Verdict} verdict */
function describeVerdict(verdict) {
  if (!verdict) return "The run ended with an error; see the output of `skylease run`";
  const availability = verdict.min_rate_availability;
  return [
    RESULT_TEXTS[verdict.result],
    ...verdict.warnings,
    ...Object.entries(verdict.violations).filter(([, count]) => count > 0)
      .map(([name, count]) => `${name} ${formatCount(count)}`),
    ...verdict.invalid_reasons,
    availability !== null && `minimum-rate availability ${formatAvailability(availability)}`,
    `results in ${verdict.directory}`,
  ].filter(Boolean).join(" · ");
}

/**
 * Waits without timers, which a hidden page would get too late.
 * @param {import("./api.js").Api} api
 * @param {import("./connection.js").ConnectionMonitor} connection
 */
export async function followRun(api, connection) {
  for (let state = "running"; state !== "finished";) {
    try {
      const answer = await api.getJson(`verdict?after=${state}`);
      state = answer.state;
      if (state === "running") continue;
      suspendPolling(true);
      connection.runState = state === "checking" ? "Checking" : "Finished";
      setText("verdict", state === "checking" ? "The run has ended, and is being checked" :
        describeVerdict(answer.verdict));
      getElement("verdict").className = answer.verdict ? answer.verdict.result : "";
    } catch (error) {
      suspendPolling(false);
      connection.runState = "";
      setText("verdict", "");
      await new Promise(resolve => setTimeout(resolve, RETRY_PAUSE_MS));
    }
  }
}
