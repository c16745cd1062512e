"""Instances of Nova that write and verify Sidewinder volumes over vhost-user."""

import pytest

from guest_console import FIRST_BLOCK, DiskWriter, InstanceConsole, wait_for_boot
from harness import wait_until
from processes import LOG_DIRECTORY, TIMEOUT_SECONDS


class Instance:
    """An instance that has booted on host0 from a new volume, and writes to each of its volumes."""

    def __init__(self, cloud):
        self.cloud = cloud
        self.api = cloud.api
        volume_id = self.api.create_volume(imageRef=cloud.image_id)
        self.id = self.api.post("compute", "/servers", server={
            "name": "guest", "flavorRef": "small", "networks": "none", "host": "host0",
            "block_device_mapping_v2": [{"uuid": volume_id, "source_type": "volume", "boot_index": 0,
                                         "destination_type": "volume"}]})["server"]["id"]
        self.console = wait_for_boot(cloud, self.id)
        self.writers = {}
        self.start_writer(volume_id, "a")

    def start_writer(self, volume_id, pattern):
        self.writers[volume_id] = DiskWriter(self.console, self.console.find_disk(volume_id), pattern)

    def wait_for_writes(self, added_count=10):
        for writer in self.writers.values():
            writer.wait_for_writes(self.console, added_count)

    def count_writes(self):
        return {volume_id: writer.count_writes(self.console) for volume_id, writer in self.writers.items()}

    def verify_volumes(self, write_counts):
        for volume_id, writer in self.writers.items():
            writer.verify_blocks(self.console, self.console.find_disk(volume_id), write_counts[volume_id])

    def check_progress(self):
        self.wait_for_writes()
        self.verify_volumes(self.count_writes())

    def get_volume(self, volume_id):
        return self.cloud.cluster.get_volume(f"volume-{volume_id}")

    def wait_until_attached_only_to(self, host):
        def is_settled():
            volumes = map(self.get_volume, self.writers)
            return all(volume["host"] == host and not volume.get("standby") for volume in volumes)

        wait_until(is_settled, f"only {host} has the volumes", TIMEOUT_SECONDS, interval=0.5)

    def attach_volume(self, volume_id):
        self.api.post("compute", f"/servers/{self.id}/os-volume_attachments",
                      volumeAttachment={"volumeId": volume_id})

    def migrate(self, host):
        self.console.close()
        self.api.run_server_action(self.id, "os-migrateLive", {"host": host, "block_migration": "auto"})
        self.console = InstanceConsole(self.cloud, self.id)
        assert self.console.host.name == host
        self.wait_until_attached_only_to(host)


def hot_plug_volume(instance):
    volume_type = instance.api.post("volumev3", "/types", volume_type={"name": instance.id, "extra_specs": {
        "volume_backend_name": "sidewinder", "sidewinder:replica_count": "3",
        "sidewinder:iops_limit": "5000"}})
    volume_id = instance.api.create_volume(volume_type=volume_type["volume_type"]["id"])
    description = instance.get_volume(volume_id)
    assert (len(description["replicas"]), description["iops_limit"]) == (3, 5000)
    instance.attach_volume(volume_id)
    instance.api.wait_for_volume(volume_id, "in-use")
    instance.start_writer(volume_id, "a")
    assert [disk.get("type") for disk in instance.console.domain.findall("devices/disk")] == ["vhostuser"]
    socket_name = instance.get_volume(volume_id)["attachment"]["vhost_user_socket_path"].rpartition("/")[2]
    permit = socket_name.replace("vhost", f"libvirt-{instance.id}")
    assert permit in instance.console.host.run("ls", "/run/sidewinder-guests").split()
    return volume_id


def extend_volume(instance, volume_id):
    def get_extend_result():
        path = f"/servers/{instance.id}/os-instance-actions"
        for action in instance.api.get("compute", path)["instanceActions"]:
            if action["action"] == "extend_volume":
                details = instance.api.get("compute", f"{path}/{action['request_id']}")["instanceAction"]
                return details["events"] and details["events"][0]["result"]

    instance.api.post("volumev3", f"/volumes/{volume_id}/action", **{"os-extend": {"new_size": 3}})
    result = wait_until(get_extend_result, "Nova has handled the growth", TIMEOUT_SECONDS, interval=1)
    assert result == "Success"
    disk = instance.writers[volume_id].disk
    wait_until(lambda: instance.console.get_disk_size(disk) == 3 << 30, "the disk has grown", TIMEOUT_SECONDS)
    dd, last_block = "dd bs=4k count=1 status=none", (3 << 18) - 1
    instance.console.run(f"head -c 4096 /bin/busybox >/tmp/tail; "
                         f"{dd} if=/tmp/tail of=/dev/{disk} seek={last_block} oflag=direct conv=notrunc && "
                         f"{dd} if=/dev/{disk} skip={last_block} iflag=direct | cmp - /tmp/tail")


def take_snapshot(instance, volume_id):
    """Returns a snapshot of the running volume, and the writer with its block counts before and after it."""
    writer = instance.writers[volume_id]
    min_block_count = writer.count_writes(instance.console)
    snapshot_id = instance.api.create_snapshot(volume_id)
    return snapshot_id, writer, min_block_count, writer.count_writes(instance.console) + 1


def check_snapshot(instance, volume_id, snapshot_id, writer, min_block_count, max_block_count):
    """The guest reads a volume from the snapshot, and the detached `volume_id` after a revert."""
    api, console = instance.api, instance.console
    clone_id = api.create_volume(snapshot_id=snapshot_id, size=3)
    api.post("volumev3", f"/volumes/{volume_id}/action", revert={"snapshot_id": snapshot_id})
    api.wait_for_volume(volume_id, "available")
    for checked_id in (clone_id, volume_id):
        instance.attach_volume(checked_id)
        disk = console.find_disk(checked_id)
        writer.verify_blocks(console, disk, min_block_count)
        console.run(f"dd if=/dev/{disk} bs=4k count=16 skip={FIRST_BLOCK + max_block_count} iflag=direct "
                    "status=none | cmp -n 65536 - /dev/zero")


def freeze_server(instance, volume_id):
    cluster = instance.cloud.cluster
    cluster.wait_until_healthy(timeout=TIMEOUT_SECONDS)
    server = instance.get_volume(volume_id)["replicas"][0]["server"]
    cluster.run("fault", "freeze", server)
    cluster.wait_until_ejected([f"volume-{volume_id}"], server, TIMEOUT_SECONDS)
    instance.check_progress()
    cluster.run("fault", "clear", server)
    cluster.wait_until_healthy(timeout=TIMEOUT_SECONDS)


def evacuate_running_instance(instance):
    """The old QEMU keeps running, and its daemon returns after the new QEMU has overwritten its blocks."""
    api, cluster, old_console = instance.api, instance.cloud.cluster, instance.console
    old_host = old_console.host
    cluster.wait_until_healthy(timeout=TIMEOUT_SECONDS)
    write_counts = instance.count_writes()
    cluster.run("cluster", "pause", old_host.name)
    old_host.nova_compute.kill()
    service = api.get("compute", f"/os-services?host={old_host.name}&binary=nova-compute")["services"][0]
    api.request("PUT", "compute", f"/os-services/{service['id']}", json={"forced_down": True})
    api.run_server_action(instance.id, "evacuate", {})
    instance.console = wait_for_boot(instance.cloud, instance.id)
    assert instance.console.host is not old_host
    instance.wait_until_attached_only_to(instance.console.host.name)
    instance.verify_volumes(write_counts)

    # The old QEMU's next blocks lie in this range.
    ranges = {volume_id: f"bs=4k count=1024 status=none seek={FIRST_BLOCK + write_count}"
              for volume_id, write_count in write_counts.items()}
    for volume_id, blocks in ranges.items():
        disk = instance.console.find_disk(volume_id)
        instance.console.run(f"dd if=/dev/zero of=/dev/{disk} {blocks} oflag=direct conv=notrunc")
    cluster.run("cluster", "resume", old_host.name)
    wait_until(lambda: ".vhost" not in old_host.run("ls", "/run/sidewinder/sockets"),
               "the old host has closed its sockets", TIMEOUT_SECONDS)
    for volume_id, blocks in ranges.items():
        disk = instance.console.find_disk(volume_id)
        instance.console.run(f"dd if=/dev/{disk} {blocks.replace('seek', 'skip')} iflag=direct | "
                             "cmp -n 4194304 - /dev/zero")
    instance.verify_volumes(write_counts)

    old_console.close()
    old_host.start_nova_compute()
    wait_until(lambda: not old_host.run("virsh", "list", "--all", "--uuid").strip(),
               "Nova has removed the old domain", TIMEOUT_SECONDS, interval=1)
    # Nova refuses to force the host up until it has also completed the evacuation's record.
    wait_until(lambda: not api.get("compute", "/os-migrations?status=done")["migrations"],
               "Nova has completed the evacuation", TIMEOUT_SECONDS, interval=1)
    api.request("PUT", "compute", f"/os-services/{service['id']}", json={"forced_down": False})


def unplug_volume(instance, volume_id):
    writer = instance.writers.pop(volume_id)
    writer.stop(instance.console)
    instance.api.request("DELETE", "compute", f"/servers/{instance.id}/os-volume_attachments/{volume_id}")
    instance.api.wait_for_volume(volume_id, "available")
    assert not instance.get_volume(volume_id)["host"]
    assert writer.disk not in instance.console.run("ls /sys/block")


@pytest.fixture
def instance(cloud):
    instance = Instance(cloud)
    yield instance
    instance.console.close()
    cloud.api.request("DELETE", "compute", f"/servers/{instance.id}")
    for volume_id in instance.writers:
        cloud.api.wait_for_volume(volume_id, "available")
        assert not instance.get_volume(volume_id)["host"]


def test_guest_keeps_its_data_through_every_operation(instance):
    volume_id = hot_plug_volume(instance)
    instance.check_progress()
    instance.console.host.restart_daemon("kill")  # libvirt has dropped <reconnect> from the hot-plugged disk.
    instance.check_progress()
    extend_volume(instance, volume_id)
    instance.check_progress()
    snapshot = take_snapshot(instance, volume_id)
    instance.check_progress()
    instance.migrate("host1")
    instance.check_progress()
    freeze_server(instance, next(iter(instance.writers)))
    instance.console.host.restart_daemon("stop")
    instance.check_progress()
    for writer in instance.writers.values():
        print(f"{writer.disk}: {writer.count_writes(instance.console)} blocks, longest write and read "
              f"{writer.get_longest_cycle_seconds(instance.console):.2f} s")

    evacuate_running_instance(instance)
    for written_volume_id in instance.writers:
        instance.start_writer(written_volume_id, "b")
    instance.check_progress()
    unplug_volume(instance, volume_id)
    check_snapshot(instance, volume_id, *snapshot)
    instance.check_progress()


def attach_read_only_volume(instance):
    """A vhost-user disk cannot be read-only, so Nova must undo the attachment."""
    volume_id = instance.api.create_volume()
    instance.api.post("volumev3", f"/volumes/{volume_id}/action",
                      **{"os-update_readonly_flag": {"readonly": True}})
    instance.attach_volume(volume_id)
    instance.api.wait_for_volume(volume_id, "available")
    log_text = (LOG_DIRECTORY / f"nova-compute-{instance.console.host.name}.log").read_text()
    assert "do not support read-only attachments" in log_text
    assert not instance.get_volume(volume_id)["host"]


def test_guest_keeps_its_data_through_suspension_and_shelving(instance):
    api = instance.api
    attach_read_only_volume(instance)
    hot_plug_volume(instance)
    instance.check_progress()

    instance.console.close()
    api.run_server_action(instance.id, "suspend", None, "SUSPENDED")
    api.run_server_action(instance.id, "resume", None)
    instance.console = InstanceConsole(instance.cloud, instance.id)
    instance.check_progress()

    instance.cloud.restart_cinder_volume()
    write_counts = instance.count_writes()
    instance.console.close()
    api.run_server_action(instance.id, "shelve", None, "SHELVED_OFFLOADED")
    wait_until(lambda: not any(instance.get_volume(volume_id)["host"] for volume_id in write_counts),
               "the volumes are detached", TIMEOUT_SECONDS)
    api.run_server_action(instance.id, "unshelve", {"host": "host1"})
    instance.console = wait_for_boot(instance.cloud, instance.id)
    instance.wait_until_attached_only_to("host1")
    instance.verify_volumes(write_counts)
