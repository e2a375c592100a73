"""Measures single writes and name lookups on a running cluster, with wrk.

Example:
  skylease up benchmarks/scenarios/customers.toml --state state
  PYTHONPATH=clients/python python3 benchmarks/write_customers.py state
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from skylease import Client

# A tenth of the requests go to ten busy customers.
SCRIPT = """
wrk.headers["Authorization"] = "Bearer {token}"
function request()
  local index = math.random(0, math.random() < 0.1 and 9 or {count} - 1)
  if {reads} then return wrk.format("GET", "/v1/terminals?name=" .. names[index + 1]) end
  return wrk.format("PUT", "/v1/terminals/" .. users[index + 1] .. "/demand", nil,
                    '{{"demand_bps": ' .. math.random(0, 100000) .. '}}')
end
users = {{{users}}}
names = {{{names}}}
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--connections", type=int, default=3000)
    parser.add_argument("--duration-s", type=int, default=15)
    arguments = parser.parse_args()
    directory = arguments.state_directory
    names = [f"writer-{index}" for index in range(arguments.count)]
    created = Client.from_directory(directory).create_terminals(
        {"name": name, "lat_deg": index % 100 - 50, "lon_deg": index % 359 - 179, "admission": {}}
        for index, name in enumerate(names)
    )
    url = json.loads((directory / "api.json").read_text())["url"]
    for reads, connection_count in ((False, arguments.connections), (True, 4)):
        print("name lookups" if reads else "single writes", flush=True)
        with tempfile.NamedTemporaryFile("w", suffix=".lua") as script:
            script.write(SCRIPT.format(
                token=(directory / "api.token").read_text().strip(), count=arguments.count,
                reads=str(reads).lower(), users=",".join(str(state.user) for state in created),
                names=",".join(f'"{name}"' for name in names)))
            script.flush()
            subprocess.run(["wrk", "--latency", "--threads", "2", "--timeout", "15s",
                            "--connections", str(connection_count), "--script", script.name,
                            "--duration", f"{arguments.duration_s}s", url], check=True)


if __name__ == "__main__":
    main()
