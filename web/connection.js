import {ConnectionError, describeError, pollWhileVisible} from "./api.js";
import {setText} from "./dom.js";

/** Figures are outdated once their next update is this much overdue. */
const MAX_DELAY_MS = 3000;
const RECONNECTION_HELP = "After a restart, open the address that `up` prints, which is " +
  "also in api.json. With the same --http-port, this page reconnects by itself.";

/** Polls the server, and shows whether the page's figures are current. */
export class ConnectionMonitor {
  /** @param {(error: unknown) => void} handleError */
  constructor(handleError) {
    this.handleError = handleError;
    /** @type {{pauseMs: number, updatedMs: number, hasLoaded: boolean, error: unknown}[]} */
    this.polls = [];
    /** Replaces the state of the connection once a `run` has ended. */
    this.runState = "";
  }

  /** @param {number} pauseMs @param {() => Promise<void>} task */
  startPolling(pauseMs, task) {
    /** @type {ConnectionMonitor["polls"][number]} */
    const poll = {pauseMs, updatedMs: performance.now(), hasLoaded: false, error: null};
    this.polls.push(poll);
    pollWhileVisible(pauseMs, async () => {
      await task();
      Object.assign(poll, {updatedMs: performance.now(), hasLoaded: true, error: null});
    }, error => {
      poll.error = error;
      this.handleError(error);
    });
  }

  /** Returns an empty string while all figures are current. */
  findProblem() {
    const failed = this.polls.find(poll => poll.error);
    if (failed) return `Disconnected: ${describeError(failed.error)}`;
    const nowMs = performance.now();
    const late = this.polls.find(poll => nowMs - poll.updatedMs > poll.pauseMs + MAX_DELAY_MS);
    return late ? `No update for ${Math.floor((nowMs - late.updatedMs) / 1000)} s` : "";
  }

  showState() {
    document.body.classList.toggle("ended", this.runState !== "");
    const problem = this.runState ? "" : this.findProblem();
    const hasLoaded = this.polls.every(poll => poll.hasLoaded);
    setText("connection", this.runState || problem || (hasLoaded ? "Live" : "Connecting"));
    document.body.classList.toggle("outdated", problem !== "");
    const isUnreachable = this.polls.some(poll => poll.error instanceof ConnectionError);
    setText("connection-help", isUnreachable && problem ? RECONNECTION_HELP : "");
  }
}
