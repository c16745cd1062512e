"""Resize, limits, scrub and metrics of a volume that is in use."""

import time

from harness import connect_nbd, wait_until

MIB = 1 << 20
GIB = 1 << 30


def test_grow_while_degraded_survives_restart(start_cluster, start_load):
    cluster = start_cluster(servers=2)
    volumes = cluster.create_attached_volumes(1, size="1G")
    load = start_load(volumes, rate=300)
    cluster.run("fault", "freeze", "server0")
    load.wait_for_writes(100)
    cluster.run("volume", "resize", "vol0", "--size", "100G")
    with connect_nbd(volumes["vol0"]) as client:
        assert client.get_size() == 100 * GIB
        assert client.pread(MIB, GIB) == bytes(MIB)
        client.pwrite(b"g" * 512, 100 * GIB - 512)
    load.stop().check()

    cluster.run("cluster", "kill", "host0")
    cluster.run("cluster", "start", "host0")
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    cluster.run("cluster", "kill", "server1")
    with connect_nbd(volumes["vol0"]) as client:
        assert client.pread(512, 100 * GIB - 512) == b"g" * 512


def check_guest_uses_2_gib(guest):
    wait_until(lambda: int(guest.run("cat /sys/block/vda/size")) * 512 == 2 * GIB, "the guest sees the size")
    guest.run("echo grown | dd of=/dev/vda bs=1M seek=2047 conv=fsync status=none")
    assert guest.run("dd if=/dev/vda bs=1M skip=2047 iflag=direct status=none | head -c 6") == "grown\n"


def test_vhost_user_guest_sees_new_size(cluster, start_guest):
    cluster.create_volume("vol0", "1G")
    attachment = cluster.run_json("volume", "attach", "vol0", "--host", "host0", "--frontend", "vhost-user")
    guest = start_guest(attachment["qemu_arguments"])
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    check_guest_uses_2_gib(guest)


def test_nbd_guest_sees_new_size_after_reopen(cluster, start_guest):
    cluster.create_attached_volumes(1, size="1G")
    socket_path = cluster.get_volume("vol0")["attachment"]["nbd_socket_path"]
    guest = start_guest(["-blockdev", f"driver=nbd,node-name=nbd1,server.type=unix,server.path={socket_path}",
                         "-blockdev", "driver=raw,node-name=disk,file=nbd1",
                         "-device", "virtio-blk-pci,drive=disk"])
    cluster.run("volume", "resize", "vol0", "--size", "2G")
    guest.run_qmp("blockdev-add", driver="nbd", server={"type": "unix", "path": socket_path},
                  **{"node-name": "nbd2"})
    guest.run_qmp("blockdev-reopen", options=[{"driver": "raw", "node-name": "disk", "file": "nbd2"}])
    guest.run_qmp("block_resize", size=2 * GIB, **{"node-name": "disk"})
    guest.run_qmp("blockdev-del", **{"node-name": "nbd1"})
    check_guest_uses_2_gib(guest)


def time_writes(uri, write_count, write_size):
    with connect_nbd(uri) as client:
        start_time = time.monotonic()
        cookies = [client.aio_pwrite(b"w" * write_size, index * write_size) for index in range(write_count)]
        while client.aio_in_flight():
            assert client.poll(60_000)
        assert all(client.aio_command_completed(cookie) for cookie in cookies)
        return time.monotonic() - start_time


def test_limits_delay_requests_without_ejection(cluster):
    uri = cluster.create_attached_volumes(1)["vol0"]
    cluster.run("volume", "limit", "vol0", "--iops", 100)
    assert time_writes(uri, 260, 512) >= 2.4
    cluster.run("volume", "limit", "vol0", "--iops", 0, "--bandwidth", "4M")
    assert time_writes(uri, 6, MIB) >= 1.1
    assert cluster.get_volume("vol0")["ejection_count"] == 0

    throttled_count = cluster.sum_metrics("host")["sidewinder_host_throttled_requests_total"]
    cluster.run("volume", "limit", "vol0", "--bandwidth", 0)
    time_writes(uri, 6, MIB)
    assert cluster.sum_metrics("host")["sidewinder_host_throttled_requests_total"] == throttled_count > 0


def test_scrub_under_load_has_no_false_alarm(cluster, start_load):
    load = start_load(cluster.create_attached_volumes(1), rate=1000)
    load.wait_for_writes(500)
    for _ in range(3):
        report = cluster.run_json("volume", "scrub", "vol0")
        assert report["compared_bytes"] > 0 and report["mismatch_bytes"] == 0
    load.stop().check()


def test_metrics_count_requests_and_ejections_beyond_detach(start_cluster):
    cluster = start_cluster(servers=2)
    uri = cluster.create_attached_volumes(1)["vol0"]
    cluster.run("fault", "fail", "server0")
    time_writes(uri, 5, 4096)
    cluster.run("fault", "clear", "server0")
    cluster.wait_until_healthy()
    cluster.run("volume", "detach", "vol0")

    metrics = cluster.sum_metrics("host")
    assert metrics["sidewinder_host_request_duration_seconds_count"] == 5
    assert metrics["sidewinder_host_request_bytes_total"] == 5 * 4096
    assert metrics["sidewinder_host_ejections_total"] == metrics["sidewinder_host_rejoins_total"] == 1


def test_attach_waits_for_forced_detach_on_same_host(start_cluster):
    cluster = start_cluster(servers=2)
    volumes = cluster.create_attached_volumes(1, size="1G")
    for server in ("server0", "server1"):
        cluster.run("fault", "freeze", server, "--duration", "3s")
    with connect_nbd(volumes["vol0"]) as client:
        client.aio_pwrite(b"w" * 512, 0)
        cluster.run("volume", "detach", "vol0", "--force")
    with connect_nbd(cluster.attach_volume("vol0")) as client:
        assert client.pread(512, MIB) == bytes(512)
