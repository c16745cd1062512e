"""With overcommit_ratio = 1, no disk fills."""

import time

import nbd

from case_helpers import KIB, MIB, check_promise
from control_helpers import list_check_codes, wait_until_settled
from harness import connect_nbd, wait_until

OPTIONS = dict(disks_per_server=1, disk_size="256M", set="controller.overcommit_ratio=1")


def fill_volume(uri):
    with connect_nbd(uri) as client:
        for offset in range(0, client.get_size(), MIB):
            try:
                client.pwrite(b"d" * min(MIB, client.get_size() - offset), offset)
            except nbd.Error as error:
                check_promise(False, f"the write at offset={offset} failed with {error.errno}")


def check_refused(cluster, *command):
    result = cluster.run(*command, check=False)
    check_promise("overcommit_ratio=1" in result.stderr, result.stdout + result.stderr)


def test_salvage_stays_within_the_limit(start_cluster):
    cluster = start_cluster(servers=2, **OPTIONS)
    uris = cluster.create_attached_volumes(2, "100M")
    cluster.run("cluster", "stop", "server1")
    with connect_nbd(uris["vol0"]) as client:
        client.pwrite(b"b" * 4096, 0)
    cluster.run("cluster", "kill", "server0")
    cluster.run("cluster", "start", "server1")
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.run("volume", "detach", "vol0", "--force")
    salvage = ("volume", "salvage", "vol0", "--new-name", "copy", "--allow-data-loss")
    check_refused(cluster, *salvage)
    cluster.run("volume", "detach", "vol1", "--force")
    cluster.run("volume", "delete", "vol1", "--yes")
    cluster.run(*salvage)


def test_resize_counts_a_retiring_replica(start_cluster):
    cluster = start_cluster(servers=4, server_bandwidth="30M", **OPTIONS)
    cluster.create_volume("vol0", "100M", ["server0", "server1"])
    cluster.create_volume("vol1", "100M", ["server0", "server3"])
    fill_volume(cluster.attach_volume("vol0"))
    cluster.run("volume", "move", "vol0", "--from", "server0", "--to", "server2")
    check_refused(cluster, "volume", "resize", "vol0", "--size", "200M")


def test_placement_counts_a_kept_lost_replica_and_then_its_orphan(start_cluster):
    cluster = start_cluster(servers=4, hosts=2, **OPTIONS)
    cluster.create_volume("vol0", "150M", ["server0", "server1"])
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        client.pwrite(b"d" * MIB, 0)
    cluster.run("cluster", "kill", "server0", "host0")
    cluster.run("server", "declare-lost", "server0", "--allow-data-loss")
    cluster.attach_volume("vol0", "host1", takeover=True)
    wait_until_settled(cluster)
    (empty_server,) = {"server2", "server3"} - set(cluster.get_replica_states("vol0"))
    create = ("volume", "create", "vol1", "--size", "150M", "--servers", f"server0,{empty_server}")
    cluster.run("cluster", "start", "server0")
    cluster.run("server", "drain", "server0", "--cancel")
    wait_until(lambda: cluster.run_json("status")["up_disk_count"] == 4, "server0 is up")
    check_refused(cluster, *create)

    cluster.run("cluster", "kill", "server0")
    cluster.run("server", "declare-lost", "server0")
    cluster.run("server", "remove", "server0")
    cluster.run("volume", "detach", "vol0")
    cluster.run("volume", "delete", "vol0", "--yes")
    wait_until(lambda: not cluster.list_servers()["server1"]["allocated_bytes"], "the replicas are deleted")
    cluster.run("server", "allow", "server0")
    cluster.run("cluster", "start", "server0")
    wait_until(lambda: "REPLICAS_ORPHANED" in list_check_codes(cluster), "the replica is reported")
    check_refused(cluster, *create)


def test_sizes_count_as_whole_extents(start_cluster):
    cluster = start_cluster(servers=2, **{**OPTIONS, "disk_size": "128M"})
    size = cluster.list_servers()["server0"]["capacity_bytes"] // 5 // (256 * KIB) * 256 * KIB + 4 * KIB
    for index in range(5):
        cluster.run("volume", "create", f"vol{index}", "--size", size, check=index < 4)
    for name in cluster.list_volumes():
        fill_volume(cluster.attach_volume(name))


def test_creation_counts_a_drain_that_is_creating_its_replica(start_cluster):
    cluster = start_cluster(servers=4, **OPTIONS)
    cluster.create_volume("vol0", "150M", ["server0", "server1"])
    for server in ("server2", "server3"):
        cluster.run("fault", "slow", server, "--median", "700ms", "--p99", "700ms")
    cluster.run("server", "drain", "server0")
    cluster.run("volume", "create", "vol1", "--size", "150M", "--servers", "server2,server3", check=False)
    time.sleep(3)
    for name, server in cluster.list_servers().items():
        check_promise(server["provisioned_bytes"] <= server["capacity_bytes"], f"{name} is overcommitted")
