"""Handover of a volume between the two hosts of a live migration."""

import nbd
import pytest

from harness import MAX_GUEST_WAIT_MS, connect_nbd, wait_until
from harness.guest_writer import GuestWriter


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(servers=2, hosts=2)
    cluster.create_volume("vol0")
    return cluster


def attach_volume(cluster, host, *options):
    return cluster.run_json("volume", "attach", "vol0", "--host", host, *options)


@pytest.fixture
def uris(cluster):
    """The URIs on the owner host0 and on the standby host1."""
    return cluster.attach_volume("vol0"), attach_volume(cluster, "host1", "--standby")["nbd_uri"]


def migrate_guest(source, destination, socket_path):
    destination.run_qmp("migrate-incoming", uri=f"unix:{socket_path}")
    source.run_qmp("migrate", uri=f"unix:{socket_path}")
    wait_until(lambda: source.run_qmp("query-migrate")["status"] in ("completed", "failed"), "it migrates")
    assert source.run_qmp("query-migrate")["status"] == "completed"
    wait_until(lambda: destination.run_qmp("query-status")["running"], "the destination runs")


@pytest.mark.parametrize("frontend, is_degraded", [("nbd", False), ("nbd", True), ("vhost-user", True)])
def test_qemu_migration(cluster, start_guest, frontend, is_degraded):
    source = start_guest(attach_volume(cluster, "host0", "--frontend", frontend)["qemu_arguments"])
    writer = GuestWriter(source)
    if is_degraded:
        cluster.run("fault", "freeze", "server0")
    writer.wait_for_writes(10)

    standby = attach_volume(cluster, "host1", "--standby", "--frontend", frontend)
    destination = start_guest([*standby["qemu_arguments"], "-incoming", "defer"])
    writer.wait_for_writes(10)
    assert cluster.get_volume("vol0")["host"] == "host0"
    migrate_guest(source, destination, cluster.directory / "migration")
    writer.guest = destination
    writer.wait_for_writes(10)
    volume = cluster.get_volume("vol0")
    assert (volume["host"], volume["ejection_count"]) == ("host1", is_degraded)

    source.close()
    cluster.run("volume", "detach", "vol0", "--host", "host0")
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    assert writer.stop_and_verify() <= MAX_GUEST_WAIT_MS


def test_standby_reads_current_data_and_takes_ownership_by_writing(cluster, uris):
    with connect_nbd(uris[0]) as first_client, connect_nbd(uris[1]) as second_client:
        clients = [first_client, second_client]
        for index in range(6):
            data = bytes([index + 1]) * (2 << 20)
            clients[index % 2].pwrite(data, 0)
            assert all(client.pread(len(data), 0) == data for client in clients)
            assert cluster.get_volume("vol0")["host"] == f"host{index % 2}"


def test_concurrent_writers_lose_no_write(uris):
    with connect_nbd(uris[0]) as first_client, connect_nbd(uris[1]) as second_client:
        clients = [first_client, second_client]
        blocks = [bytes([index]) * 512 for index in range(200)]
        for index, block in enumerate(blocks):
            clients[index % 2].aio_pwrite(block, 512 * index)
            for client in clients if index % 20 == 19 else []:
                while client.aio_in_flight():
                    assert client.poll(60_000)
        assert all(client.pread(512 * len(blocks), 0) == b"".join(blocks) for client in clients)


def test_held_write_of_failed_destination_never_lands(cluster, uris):
    with connect_nbd(uris[0]) as source:
        cluster.run("cluster", "pause", "controller0")
        destination = nbd.NBD()
        destination.connect_uri(uris[1])
        destination.aio_pwrite(b"o" * 512, 0)
        destination.pread(512, 512)  # Shows that the standby has received the write.
        del destination
        source.pwrite(b"n" * 512, 0)
        cluster.run("cluster", "resume", "controller0")
        cluster.run("volume", "handover", "vol0", "--host", "host1")
        source.pwrite(b"x" * 512, 512)
        assert source.pread(512, 0) == b"n" * 512


def test_cancelled_migration_leaves_owner_undisturbed(cluster, uris, start_load):
    generation = cluster.get_volume("vol0")["generation"]
    load = start_load({"vol0": uris[0]}, rate=300)
    cluster.run("volume", "detach", "vol0", "--host", "host1")
    load.wait_for_writes(100)
    load.stop().check()
    assert cluster.get_volume("vol0")["generation"] == generation


@pytest.mark.parametrize("source_is_lost", [False, True])
def test_standby_keeps_its_connection_when_source_leaves(cluster, uris, source_is_lost):
    with connect_nbd(uris[0]) as source, connect_nbd(uris[1]) as destination:
        source.pwrite(b"a" * 512, 0)
        if source_is_lost:
            cluster.run("cluster", "kill", "host0")
            cluster.attach_volume("vol0", "host1", takeover=True)
        else:
            cluster.run("volume", "detach", "vol0", "--host", "host0")
        assert destination.pread(512, 0) == b"a" * 512
        assert cluster.get_volume("vol0")["host"] == "host1"
