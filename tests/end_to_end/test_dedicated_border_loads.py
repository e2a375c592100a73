"""Three towns that share beams request minimums with dedicated copies until all are refused."""

from region_cluster import count_admissions, start_regions

LONGITUDES_DEG = (8.6, 10, 11.4)
TERMS = {"min_rate_bps": 5_000_000, "protection": "dedicated"}


def measure_capacity(program, directory, region_longitudes_deg):
    directory.mkdir()
    with start_regions(program, directory, region_longitudes_deg) as (_, client):
        for _ in range(6):
            client.create_terminals(8 * [{"lat_deg": 0, "lon_deg": lon_deg, "admission": TERMS}
                                         for lon_deg in LONGITUDES_DEG])
            client.wait_for_answers(timeout_s=60)
        return count_admissions(client)


def test_three_regions_admit_as_many_dedicated_minimums_as_one(program, tmp_path):
    single_region_count = measure_capacity(program, tmp_path / "one", (10,))
    three_region_count = measure_capacity(program, tmp_path / "three", LONGITUDES_DEG)
    assert three_region_count >= 0.85 * single_region_count
