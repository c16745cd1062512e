"""The commands about servers stay correct across a restore of etcd."""

from case_helpers import check_promise, check_promises, known_bug
from restore_helpers import (OLD_DATA, create_written_volume, restore_etcd, save_snapshot, wait_for_recovery,
                             wait_for_volume)


def test_declared_loss_of_unsearched_servers_needs_confirmation(start_cluster):
    cluster = start_cluster(servers=4, disks_per_server=1)
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    servers = ("server2", "server3")
    create_written_volume(cluster, OLD_DATA, servers, name="vol1")
    cluster.run("cluster", "kill", *servers)
    restore_etcd(cluster)
    wait_for_volume(cluster, lambda volume: volume["state"] == "healthy", "vol0 is verified")
    results = [cluster.run("server", "declare-lost", server, check=False) for server in servers]
    check_promise(any("--allow-data-loss" in result.stderr for result in results),
                  "both servers of vol1 were declared lost without --allow-data-loss")


@known_bug("only etcd stores a maintenance and a pause of automatic moves",
           "the maintenance of server0 has ended", "automatic moves are on")
def test_restore_keeps_a_later_maintenance_and_pause_of_moves(start_cluster):
    cluster = start_cluster(disks_per_server=1)
    cluster.create_volume("vol0", "64M", ("server0", "server1"))
    save_snapshot(cluster)
    cluster.run("server", "pause-moves")
    cluster.run("server", "maintenance", "server0", "--duration", "1h")
    restore_etcd(cluster)
    wait_for_recovery(cluster)
    check_promises((cluster.list_servers()["server0"]["maintenance_end_unix_milliseconds"],
                    "the maintenance of server0 has ended"),
                   (cluster.run_json("status")["automatic_moves_paused"], "automatic moves are on"))
