"""Seeds that break a promise in the simulator."""

import pytest
from expected_failure import mark_known_issue
from search_replay import assert_seed_passes

SEEDS = [("no-fault", 9100001), ("low-limits", 3866), ("uplink-single", 46), ("uplink-single", 50),
         *(("single", seed) for seed in (5500053, 9100066, 9400809, 9700686)),
         *(("several", seed) for seed in (5238, 4100364, 5500007, 9400457, 9700517, 9800254))]
SEEDS += [("payloads", 13000726), ("uplink", 13000695), ("uplink", 75000635), ("contracts", 20052),
          *(("no-fault", seed) for seed in (13000158, 13000283)),
          *(("single", seed) for seed in (12000018, 12000037, 13000120)),
          *(("several", seed) for seed in (12000226, 12000278, 13000089, 13000225, 13000235,
                                           13000384, 13000403, 13000489))]
SEEDS += [("contracts", 16000692),
          *(("contracts-single", 17000000 + offset) for offset in (45, 323, 388, 808))]
SEEDS += [*(("backhaul", seed) for seed in (71000233, 71000718, 71000929, 73000306, 73000956)),
          ("payloads", 75000078), ("payloads-backhaul", 71000019), ("payloads-backhaul", 71000233)]
SEEDS += [("several", 81000017), ("uplink-single", 92000005), ("payloads-single", 93000012),
          *(("contracts-single", 73000000 + offset) for offset in (8, 45, 72))]


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("scenario_class, seed", SEEDS)
def test_seed_keeps_promises(program, tmp_path, scenario_class, seed):
    assert_seed_passes(program, scenario_class, seed, tmp_path)
