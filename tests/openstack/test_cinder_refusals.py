"""The Cinder driver reports no change that did not happen."""

import nbd
import pytest
from cinder import exception, objects

from harness import Cluster, wait_until
from harness.nbd_client import open_handle
from services import create_orchestrator_config
from test_cinder_driver import (CONTEXT, cluster, config_path, configure_cinder,  # noqa: F401
                                connect_to_owner, driver, get_hosts, make_snapshot, make_volume,
                                start_driver, volume)

MIB = 1 << 20


def test_controller_without_etcd_is_left(tmp_path):
    with Cluster(hosts=1, controllers=2, disk_size="100G", enable_partitions=True) as cut_cluster:
        working_driver = start_driver(create_orchestrator_config(cut_cluster, tmp_path))

        def get_driver(controller_index):
            working_driver._client._preferred_index = controller_index
            return working_driver

        old_volume, new_volume = make_volume(iops_limit="500"), make_volume()
        get_driver(0).create_volume(old_volume)
        get_driver(0).initialize_connection(old_volume, {"host": "host0"})
        cut_cluster.run("cluster", "partition", "controller0", "etcd0")
        get_driver(1).retype(CONTEXT, old_volume, new_volume.volume_type, {}, {})
        get_driver(1).terminate_connection(old_volume, {"host": "host0"})
        get_driver(1).create_volume(new_volume)

        get_driver(0).retype(CONTEXT, old_volume, old_volume.volume_type, {}, {})
        for attached_volume in (old_volume, new_volume):
            get_driver(0).initialize_connection(attached_volume, {"host": "host0"})
        descriptions = [get_driver(1)._client.call("GetVolume", name=name)
                        for name in (old_volume.name, new_volume.name)]
        assert [(entry.attachment.host, entry.iops_limit) for entry in descriptions] == [
            ("host0", 500), ("host0", 0)]
        # An old cache cannot tell that a volume is missing.
        assert get_driver(0)._client.call("GetVolume", name=new_volume.name).name == new_volume.name


def test_standby_that_answers_late_keeps_its_volume(cluster, driver, volume, monkeypatch):  # noqa: F811
    call = driver._client.call

    def pause_standby_for_queries(method, **fields):
        if method != "GetVolume":
            return call(method, **fields)
        cluster.run("cluster", "pause", "host1")
        reply = call(method, **fields)
        cluster.run("cluster", "resume", "host1")
        return reply

    cluster.attach_volume(volume.name, "host0")
    standby = call("AttachVolume", name=volume.name, host="host1", standby=True).standby
    client = open_handle(standby.nbd_uri, timeout=0)
    monkeypatch.setattr(driver._client, "call", pause_standby_for_queries)
    with pytest.raises(exception.VolumeBackendAPIException, match="may be in use on host1"):
        driver.delete_volume(volume)
    assert get_hosts(cluster, volume) == ["host0", "host1"]
    assert client.pread(512, 0) == bytes(512)


def test_repeated_attach_needs_its_host(cluster, driver, volume):  # noqa: F811
    driver.initialize_connection(volume, {"host": "host0"})
    cluster.run("cluster", "stop", "host0")
    with pytest.raises(exception.VolumeBackendAPIException, match="is unconfirmed"):
        driver.initialize_connection(volume, {"host": "host0"})


@pytest.mark.parametrize("default_mode, source_mode", [("all", "quorum"), ("quorum", "all")])
def test_clones_get_the_default_fencing_mode(tmp_path, default_mode, source_mode):
    setting = f"controller.default_fencing='{default_mode}'"
    with Cluster(hosts=1, disk_size="100G", set=setting) as own_cluster:
        own_driver = start_driver(create_orchestrator_config(own_cluster, tmp_path))
        source, clone, restored_volume = make_volume(fencing=source_mode), make_volume(), make_volume()
        snapshot = make_snapshot(source)
        own_driver.create_volume(source)
        own_driver.create_snapshot(snapshot)
        own_driver.create_cloned_volume(clone, source)
        own_driver.create_volume_from_snapshot(restored_volume, snapshot)
        modes = [own_cluster.get_volume(entry.name)["fencing"] for entry in (source, clone, restored_volume)]
        assert modes == [source_mode, default_mode, default_mode]


def test_group_stays_while_a_member_is_busy(cluster, driver, volume):  # noqa: F811
    group, members = objects.Group(status="deleting"), [volume, make_volume()]
    driver.create_volume(members[1])
    cluster.run("snapshot", "create", "nightly", volume.name)
    group_update, updates = driver.delete_group(CONTEXT, group, members)
    assert [update["status"] for update in (group_update, *updates)] == ["error", "available", "deleted"]
    assert list(cluster.list_volumes()) == [volume.name]
    cluster.run("snapshot", "delete", f"{volume.name}@nightly", "--yes")
    group_update, updates = driver.delete_group(CONTEXT, group, members)
    assert [update["status"] for update in (group_update, *updates)] == ["deleting", "deleted", "deleted"]
    assert not cluster.list_volumes()


def test_volume_is_deleted_after_a_failed_revert(tmp_path):
    with Cluster(servers=2, disks_per_server=1, hosts=1, disk_size="600M",
                 set="controller.overcommit_ratio=20") as full_cluster:
        own_driver = start_driver(create_orchestrator_config(full_cluster, tmp_path))
        reverted_volume, other_volume = make_volume(), make_volume()
        snapshot = make_snapshot(reverted_volume)
        for entry in (reverted_volume, other_volume):
            own_driver.create_volume(entry)
            own_driver.initialize_connection(entry, {"host": "host0"})
        client = connect_to_owner(full_cluster, reverted_volume)
        for offset in range(0, 64 * MIB, 4 * MIB):
            client.pwrite(b"a" * 4 * MIB, offset)
        own_driver.create_snapshot(snapshot)
        client.trim(64 * MIB, 0)
        client.shutdown()
        own_driver.terminate_connection(reverted_volume, {"host": "host0"})
        client = connect_to_owner(full_cluster, other_volume)
        with pytest.raises(nbd.Error):
            for offset in range(0, 1024 * MIB, 4 * MIB):
                client.pwrite(b"b" * 4 * MIB, offset)
        with pytest.raises(exception.VolumeBackendAPIException, match="partly reverted"):
            own_driver.revert_to_snapshot(CONTEXT, reverted_volume, snapshot)
        own_driver.delete_snapshot(snapshot)
        own_driver.delete_volume(reverted_volume)
        wait_until(lambda: list(full_cluster.list_volumes()) == [other_volume.name])
