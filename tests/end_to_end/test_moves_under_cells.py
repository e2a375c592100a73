"""Customers that move within one tile, where two cells and no satellite cover them."""

import time

from process_cluster import wait_until
from region_cluster import count_admissions, start_regions
from ring_cluster import list_users, move_users

CELLS = "".join(f"[[ground_cells]]\nlat_deg = {lat_deg}\nlon_deg = 10\n" for lat_deg in (80, 80.01))
PROTECTED_TERMS = {"min_rate_bps": 4_000_000, "require_protection": True, "max_links": 1}


def request_admissions(client, count, lat_deg, **terms):
    client.create_terminals([{"lat_deg": lat_deg, "lon_deg": 10, "admission": terms}] * count)
    client.wait_for_answers(timeout_s=60)
    return sorted(list_users(client, "admitted"))


def admit_and_move_user(client, first_lat_deg, second_lat_deg):
    users = request_admissions(client, 1, first_lat_deg, min_rate_bps=100_000)
    assert users, "the user was not admitted"
    time.sleep(1)
    move_users(client, users, second_lat_deg, 10)
    time.sleep(2)
    return users[0]


def get_terminal(client, user):
    return client.transport.send_request("GET", f"/v1/terminals/{user}")


def test_moved_customers_keep_their_cells_full(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (_, client):
        users = request_admissions(client, 250, 80, **PROTECTED_TERMS)
        assert 0 < len(users) < 250, f"expected full cells, admitted {len(users)}"
        client.delete_terminals(list_users(client, "refused"))
        move_users(client, users, 80.003, 10)
        time.sleep(3)
        request_admissions(client, 100, 80, **PROTECTED_TERMS)
        final_count = count_admissions(client)
        assert final_count <= len(users) + 5, f"admitted {len(users)}, then {final_count}"


def test_moved_customer_can_raise_its_minimum(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (_, client):
        user = admit_and_move_user(client, 80, 80.00001)
        client.update_terminals([{"user": user, "admission": {"min_rate_bps": 200_000}}])
        client.wait_for_answers(timeout_s=60)
        refusal = get_terminal(client, user)["change_refusal"]
        assert refusal is None, f"change_refusal is {refusal}"
        (state,) = client.list_terminals()
        assert state.min_rate_bps == 200_000


def test_move_out_of_the_second_cell_is_unprotected(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (_, client):
        user = admit_and_move_user(client, 80.133, 80.138)
        wait_until(lambda: get_terminal(client, user)["reason"])
        assert get_terminal(client, user)["reason"] == "unprotected"
