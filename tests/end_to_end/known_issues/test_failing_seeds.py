"""Seeds that break a promise in the simulator."""

import pytest
from expected_failure import mark_known_issue
from search_replay import assert_seed_passes

SEEDS = [("no-fault", 9100001), ("low-limits", 3866), ("uplink-single", 46), ("uplink-single", 50),
         *(("single", seed) for seed in (5500053, 9100066, 9400809, 9700686, 9800023)),
         *(("several", seed) for seed in (5238, 4100364, 5500007, 9400457, 9700517, 9800254))]
SEEDS += [("backhaul", 13000657), ("payloads", 13000726), ("payloads", 13000909),
          ("uplink", 13000695), ("contracts", 20052),
          *(("no-fault", seed) for seed in (13000158, 13000283, 13000572)),
          *(("single", seed) for seed in (12000018, 12000037, 13000120)),
          *(("several", seed) for seed in (12000226, 12000278, 13000022, 13000089, 13000225,
                                           13000235, 13000384, 13000403, 13000489))]
SEEDS += [("contracts", 16000471), ("contracts", 16000692),
          *(("contracts-single", 17000000 + offset) for offset in (38, 45, 54, 283, 323, 388, 808))]


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("scenario_class, seed", SEEDS)
def test_seed_keeps_promises(program, tmp_path, scenario_class, seed):
    assert_seed_passes(program, scenario_class, seed, tmp_path)
