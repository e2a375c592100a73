"""Admits, moves and deletes a fleet on a running cluster. Usage: fleet.py STATE_DIRECTORY"""

import sys
from itertools import islice

from skylease import Client

client = Client.from_directory(sys.argv[1])
ships = client.create_terminals(
    {"name": f"Tanker {index}", "fleet": "tankers", "lat_deg": 0, "lon_deg": 60 + index / 10,
     "admission": {"min_rate_bps": 128_000}}
    for index in range(100)
)
client.wait_for_answers("tankers")
client.update_terminals([{"user": ships[0].user, "lat_deg": 0, "lon_deg": -120}])
for state in islice(client.stream_events("tankers"), len(ships)):
    print(state.user, state.name, state.admission, state.lon_deg)
client.delete_terminals(state.user for state in client.list_terminals("tankers"))
