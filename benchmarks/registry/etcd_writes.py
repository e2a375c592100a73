"""Measures single writes of five etcd members, under the delays and load of measure_registry.py."""

import argparse
import asyncio
import base64
import contextlib
import resource
import sys
import tempfile
from pathlib import Path

from http_load import run_load

sys.path.append(str(Path(__file__).resolve().parents[1] / "failover"))
from etcd_failover import LOOPBACK, start_members, wait_for_leader  # noqa: E402

KEY_COUNT = 10_000
VALUE_BYTES = 100


async def measure_writes(connection_counts: list[int], duration_s: int) -> None:
    keys = ", ".join(f'"{base64.b64encode(str(index).encode()).decode()}"'
                     for index in range(KEY_COUNT))
    value = base64.b64encode(bytes(VALUE_BYTES)).decode()
    script = f"""
    local keys = {{{keys}}}
    function request()
      return wrk.format("POST", "/v3/kv/put", nil,
                        '{{"key": "' .. keys[draw_index(#keys)] .. '", "value": "{value}"}}')
    end
    """
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        members, _ = await start_members(Path(directory), cleanup, (20, 80), 1000, 100)
        await wait_for_leader(members)
        urls = [f"http://{LOOPBACK}:{member.client_port}" for member in members]
        for count in connection_counts:
            result = await asyncio.to_thread(run_load, urls, script, count, duration_s)
            print(f"etcd writes, {count} connections: {result}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, nargs="+", default=[5000])
    parser.add_argument("--duration-s", type=int, default=15)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    asyncio.run(measure_writes(arguments.connections, arguments.duration_s))


if __name__ == "__main__":
    main()
