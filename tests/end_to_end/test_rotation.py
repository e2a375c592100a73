"""`rotate-keys`, `rotate-token` and the read-only token."""

import json
import secrets

import pytest

import skylease
from lasting_cluster import Cluster, write_scenario
from process_cluster import TIMEOUT_S, wait_until


def test_tokens_of_old_keys_restore_minimums_after_two_rotations(program, tmp_path):
    scenario = write_scenario(tmp_path, "scheduler = { protection_grants = false }")
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        def read_keys():
            pair_keys = (cluster.directory / "cluster/keys/terminal-host-0.keys").read_bytes()
            return {pair_keys[-16:], (cluster.directory / "cluster/token.key").read_bytes()}

        def restore_minimums_without_controllers():
            cluster.wait_until_healthy()
            cluster.run_command("fault", "kill", "controller:*")
            time_s = cluster.run_command("fault", "kill", "busiest:town", "cell:town")["time_s"]
            cluster.wait_until_time(time_s + 2)
            wait_until(lambda: cluster.get_status()["users"]["minimums_served"] == 60)
            cluster.run_command("down")

        cluster.start_cluster()
        cluster.wait_until_healthy()
        old_keys = set()
        for _ in range(2):
            old_keys |= read_keys()
            assert cluster.run_command("rotate-keys")["complete"]
            assert not read_keys() & old_keys
        credential = (cluster.directory / "cluster/keys/terminal-host-0.keys").read_bytes()
        assert not any(key in credential for key in old_keys)
        restore_minimums_without_controllers()
        assert cluster.sum_final_metric("transport_forged_total") == 0
        claim_count = cluster.sum_final_metric("accepted_restores_total")
        cluster.start_cluster()
        restore_minimums_without_controllers()
        assert cluster.sum_final_metric("accepted_restores_total") > claim_count > 0
        assert all(report["valid"] for report in cluster.check_safety())


def test_api_tokens_rotate_and_the_read_only_one_changes_nothing(program, tmp_path):
    read_token_path = tmp_path / "read.token"
    read_token_path.touch(mode=0o600)
    read_token_path.write_text(first_read_token := secrets.token_hex())
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path),
                 "--read-token-file", read_token_path) as cluster:
        assert "already in use" in cluster.read_error("up", *cluster.up_arguments,
                                                      "--token-file", read_token_path)
        cluster.start_cluster()
        url = json.loads((cluster.directory / "api.json").read_text())["url"]

        def get_statuses(token):
            """Returns the HTTP statuses of a read and of an incomplete change."""
            statuses = []
            for method, body in (("GET", None), ("POST", {})):
                try:
                    skylease.Client(url, token).transport.send_request(method, "/v1/faults", body)
                    statuses.append(200)
                except skylease.ApiError as error:
                    statuses.append(error.status)
            return statuses

        client = cluster.connect_client()
        first_token = (cluster.directory / "api.token").read_text().strip()
        cluster.run_command("rotate-token", "--grace-s", 3600)
        second_token = (cluster.directory / "api.token").read_text().strip()
        assert second_token != first_token
        assert get_statuses(first_token) == get_statuses(second_token) == [200, 400]
        cluster.run_command("rotate-token", "--grace-s", 0)
        assert get_statuses(first_token) == get_statuses(second_token) == [401, 401]
        assert client.transport.send_request("GET", "/v1/status")

        assert get_statuses(first_read_token) == [200, 403]
        viewer = skylease.Client(url, first_read_token)
        user = client.create_terminal(0, 10).user
        stream = viewer.transport.stream_events(f"/v1/terminals/{user}/grants", TIMEOUT_S)
        assert next(stream)
        assert "already in use" in cluster.read_error("rotate-token", "--read-only")
        read_token_path.write_text(secrets.token_hex())
        cluster.run_command("rotate-token", "--read-only", "--grace-s", 0)
        assert get_statuses(first_read_token) == [401, 401]
        assert get_statuses(read_token_path) == [200, 403]
        with pytest.raises(skylease.ApiError, match="401: the token of this stream has expired"):
            list(stream)


def test_wait_continues_after_a_change_of_the_token_or_the_layout(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        terminal = client.create_terminal(0, 10)
        for command in ("rotate-token", "--grace-s", 0), ("move", "controller:0.2"):
            def end_stream_and_set_name(state):
                if state.name != command[0]:
                    cluster.run_command(*command)
                    terminal.set_name(command[0])
                return state.name == command[0]

            assert terminal.wait_until(end_stream_and_set_name, TIMEOUT_S).name == command[0]
        client.delete_terminal(terminal.user)
        with pytest.raises(skylease.ApiError, match="404"):
            terminal.wait_until(lambda state: False, TIMEOUT_S)
