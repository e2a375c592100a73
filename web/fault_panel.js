import {describeError} from "./api.js";
import {createElement, createRow, getElement, getTypedElement, setText} from "./dom.js";

const MAX_ROW_COUNT = 50;
/** Longer than a double click. A selector such as `busiest` matches another node each time. */
const MIN_INJECTION_INTERVAL_MS = 1000;
/** Each selector kind takes the name of a population. */
const PRESETS = [
  {label: "Kill leader", action: "kill", kind: "leader"},
  {label: "Kill busiest satellite", action: "kill", kind: "busiest"},
  {label: "Pause leader", action: "pause", kind: "leader"},
  {label: "Isolate busiest satellite", action: "cut", kind: "busiest"},
  {label: "Isolate leader", action: "cut", kind: "leader"},
  {label: "Repeat all requests", action: "rerequest", kind: "population"},
];

/** @param {import("./api.js").Api} api @param {string} action @param {string} target */
async function injectFault(api, action, target) {
  const duration = getTypedElement("fault-duration", HTMLInputElement);
  const {classList} = getElement("faults-panel");
  if (classList.contains("busy") || !duration.reportValidity()) return;
  classList.add("busy");
  try {
    await api.injectFault({action, target, duration_s: duration.valueAsNumber});
    setText("fault-error", "");
    await new Promise(resolve => setTimeout(resolve, MIN_INJECTION_INTERVAL_MS));
  } catch (error) {
    setText("fault-error", describeError(error));
  }
  classList.remove("busy");
}

/** @param {import("./api.js").Api} api @param {import("./api.js").Network} network */
export function addFaultControls(api, network) {
  getElement("faults-panel").classList.remove("read-only");
  const population = getTypedElement("fault-population", HTMLSelectElement);
  for (const {name, customer_hosts: customerHostCount} of network.populations) {
    // Customers have no main region, which the buttons for a leader need.
    if (customerHostCount === 0) population.add(new Option(name, name));
  }
  for (const {label, action, kind} of PRESETS) {
    const button = getElement("fault-buttons").appendChild(createElement("button", "", label));
    button.onclick = () => injectFault(api, action, `${kind}:${population.value}`);
  }
  const targets = network.gateways.flatMap(({name, zone}) => [`gateway:${name}`, `zone:${zone}`]);
  for (const name of new Set(targets.sort())) getElement("fault-targets").append(new Option(name));
  getElement("fault-error").onclick = () => setText("fault-error", "");
  getElement("fault-form").onsubmit = event => {
    event.preventDefault();
    injectFault(api, getTypedElement("fault-action", HTMLSelectElement).value,
      getTypedElement("fault-target", HTMLInputElement).value);
  };
}

/** @param {import("./api.js").Fault[]} faults */
export function showFaults(faults) {
  const rows = faults.slice(-MAX_ROW_COUNT).reverse().map(fault => createRow([
    `${fault.start_s.toFixed(1)} s`, fault.action, fault.node,
    fault.end_s === null ? createElement("span", "error", "active") : "ended"]));
  getElement("faults").replaceChildren(...rows);
}
