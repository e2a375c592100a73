"""A terminal host frees the memory of deleted terminals."""

import re
import time
from pathlib import Path

from process_cluster import find_node_processes
from ring_cluster import start_ring


def test_deleted_terminals_free_memory(program, tmp_path):
    batch_size, batch_count = 1000, 120
    with start_ring(program, tmp_path) as (cluster, client):
        paths = [Path(f"/proc/{pid}/status") for name, pid
                 in find_node_processes(cluster.directory).items() if "terminal-host" in name]
        sizes_kib = []
        for count in (40, batch_count):  # The first pass fills the allocator's pools.
            for _ in range(count):
                states = client.create_terminals([{"lat_deg": 0, "lon_deg": 10}] * batch_size)
                client.delete_terminals(state.user for state in states)
            time.sleep(5)
            sizes_kib.append(
                sum(int(re.search(r"RssAnon:\s+(\d+)", path.read_text())[1]) for path in paths))
        bytes_per_terminal = 1024 * (sizes_kib[1] - sizes_kib[0]) // (batch_size * batch_count)
        assert bytes_per_terminal < 256, f"{bytes_per_terminal = }"
