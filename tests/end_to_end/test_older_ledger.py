"""A region starts from an older directory."""

import shutil

from process_cluster import wait_until
from ring_cluster import create_users, export_user_rows, run_for, start_ring


def test_higher_minimum_keeps_its_rank_in_an_older_ledger(program, run_skylease, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [user] = create_users(client, 1, 10, min_rate_bps=128_000)
        cluster.run_command("down")
        directories = list(cluster.directory.glob("data/controller-*"))
        for directory in directories:
            shutil.copytree(directory, tmp_path / directory.name)
        cluster.start_cluster()
        state = cluster.connect_client().get_terminal(user).request_admission(256_000)
        assert state.min_rate_bps == 256_000
        run_for(cluster, 2)
        cluster.run_command("down")
        for directory in directories:
            shutil.rmtree(directory)
            (tmp_path / directory.name).rename(directory)
        cluster.start_cluster()
        terminal = cluster.connect_client().get_terminal(user)
        run_for(cluster, 5)
        wait_until(lambda: not terminal.get_state().change_pending)
        epochs = {row["admission_epoch"]
                  for row in export_user_rows(run_skylease, cluster, "admissions", user)
                  if row["event"] == "admitted" and row["min_rate_bps"] == "256000"}
        assert len(epochs) == 1
