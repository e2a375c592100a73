"""Closed-loop HTTP load on several servers, with wrk."""

import subprocess
import tempfile
from urllib.parse import urlsplit

# Each thread has its own server. A tenth of the requests go to ten busy keys.
SCRIPT = """
local addresses = {{{addresses}}}
local thread_count = 0
function setup(thread)
  thread_count = thread_count + 1
  thread.addr = wrk.lookup(unpack(addresses[thread_count]))[1]
  thread:set("seed", thread_count)
end
function init() math.randomseed(seed) end
function draw_index(count) return math.random(1, math.random() < 0.1 and 10 or count) end
function done(summary, latency)
  local errors = summary.errors
  local error_count = errors.connect + errors.read + errors.write + errors.status + errors.timeout
  io.write(string.format("\\n%.0f/s, p50 %.1f ms, p99 %.1f ms, %d errors",
    (summary.requests - errors.status) / summary.duration * 1e6, latency:percentile(50) / 1e3,
    latency:percentile(99) / 1e3, error_count))
end
"""


def run_load(urls: list[str], request_script: str, connection_count: int, duration_s: int) -> str:
    """`request_script` defines wrk's function `request`. Returns a line with the results."""
    addresses = ", ".join(f'{{"{url.hostname}", "{url.port}"}}' for url in map(urlsplit, urls))
    with tempfile.NamedTemporaryFile("w", suffix=".lua") as script:
        script.write(SCRIPT.format(addresses=addresses) + request_script)
        script.flush()
        result = subprocess.run(
            ["wrk", "--threads", str(len(urls)), "--timeout", "15s", "--script", script.name,
             "--connections", str(connection_count), "--duration", f"{duration_s}s", urls[0]],
            check=True, capture_output=True, text=True)
    return result.stdout.splitlines()[-1]
