"""The installed Cinder driver against a local cluster, with Cinder's classes but none of its services."""

import shutil
import subprocess
import threading
import uuid
from unittest import mock

import nbd
import pytest
from cinder import context, exception, objects
from cinder.interface.volume_driver import VolumeDriverCore
from cinder.volume.configuration import Configuration
from oslo_config import cfg

from harness import Cluster, wait_until
from harness.nbd_client import open_handle
from services import create_orchestrator_config

objects.register_all()  # Importing a driver needs these classes.
from cinder.volume.driver import volume_opts  # noqa: E402
from sidewinder_cinder.admin_client import ApiError  # noqa: E402
from sidewinder_cinder.driver import SidewinderDriver  # noqa: E402

GIB = 1 << 30
CONTEXT = context.get_admin_context()
STORED_ATTACHMENTS = {}  # By volume id.


def make_volume(**extra_specs):
    extra_specs = {f"sidewinder:{key}": value for key, value in extra_specs.items()}
    return objects.Volume(id=str(uuid.uuid4()), _name_id=None, size=1, encryption_key_id=None,
                          glance_metadata={}, volume_type=objects.VolumeType(extra_specs=extra_specs),
                          volume_attachment=objects.VolumeAttachmentList(objects=[]))


def make_snapshot(volume):
    return objects.Snapshot(id=str(uuid.uuid4()), volume=volume)


def record_attachments(volume, *hosts):
    """Sets what Cinder's database holds. The host None stands for an attachment that is only reserved."""
    volume.volume_attachment.objects = STORED_ATTACHMENTS[volume.id] = [
        objects.VolumeAttachment(id=str(uuid.uuid4()), connector=host and {"host": host}) for host in hosts]


def start_driver(config_path, call_timeout=40):
    group = uuid.uuid4().hex
    driver = SidewinderDriver(configuration=Configuration(volume_opts, config_group=group))
    options = {"config_file": config_path, "image_host": "host2", "call_timeout": call_timeout}
    for name, value in options.items():
        cfg.CONF.set_override(f"sidewinder_{name}", value, group)
    driver.do_setup(CONTEXT)
    driver.check_for_setup_error()
    return driver


class FileImageService:
    """Stands for Glance, and holds one raw image."""

    temp_images = None

    def __init__(self, data=b""):
        self.data = data

    def show(self, context, image_id):
        return {"disk_format": "raw", "container_format": "bare", "size": len(self.data)}

    def download(self, context, image_id, file):
        file.write(self.data)

    def update(self, context, image_id, metadata, file, **options):
        self.data = file.read(1 << 20)


@pytest.fixture(scope="module", autouse=True)
def configure_cinder(tmp_path_factory):
    cfg.CONF([], project="cinder", default_config_files=[])
    cfg.CONF.set_override("image_conversion_dir", str(tmp_path_factory.mktemp("conversion")))
    cfg.CONF.set_override("lock_path", str(tmp_path_factory.mktemp("locks")), "oslo_concurrency")
    with mock.patch.object(objects.VolumeAttachmentList, "get_all_by_volume_id",
                           lambda context, volume_id: STORED_ATTACHMENTS.get(volume_id, [])):
        yield


@pytest.fixture
def cluster():
    with Cluster(hosts=3, controllers=2, disk_size="100G", set="controller.overcommit_ratio=4") as cluster:
        yield cluster


@pytest.fixture
def config_path(cluster, tmp_path):
    return create_orchestrator_config(cluster, tmp_path)


@pytest.fixture
def driver(config_path):
    return start_driver(config_path)


@pytest.fixture
def volume(driver):
    volume = make_volume()
    driver.create_volume(volume)
    return volume


def get_hosts(cluster, volume):
    description = cluster.get_volume(volume.name)
    return [description[role]["host"] for role in ("attachment", "standby") if description.get(role)]


def connect_to_owner(cluster, volume):
    return open_handle(cluster.get_volume(volume.name)["nbd_uri"], timeout=0)


def test_driver_has_cinders_interface():
    assert issubclass(SidewinderDriver, VolumeDriverCore)


def test_every_call_can_be_repeated_by_a_restarted_driver(cluster, config_path):
    def call_twice(method, *arguments):
        first, second = (getattr(start_driver(config_path), method)(volume, *arguments) for _ in range(2))
        assert first == second

    volume = make_volume(iops_limit="500")
    call_twice("create_volume")
    description = cluster.get_volume(volume.name)
    assert (description["disk_serial"], description["iops_limit"]) == (volume.id[:20], 500)
    call_twice("initialize_connection", {"host": "host0"})
    record_attachments(volume, "host0")
    call_twice("extend_volume", 3)
    call_twice("extend_volume", 2)
    assert cluster.get_volume(volume.name)["size_bytes"] == 3 * GIB
    call_twice("initialize_connection", {"host": "host1"})
    record_attachments(volume, "host0", "host1")
    assert get_hosts(cluster, volume) == ["host0", "host1"]
    call_twice("terminate_connection", {"host": "host0"})
    assert get_hosts(cluster, volume) == ["host1"]
    call_twice("terminate_connection", None)
    assert get_hosts(cluster, volume) == []
    call_twice("delete_volume")
    call_twice("terminate_connection", {"host": "host0"})
    assert not cluster.list_volumes()


def access_first_sector(cluster, driver, volume, new_data=None):
    """Returns the sector's data, before it writes `new_data`."""
    driver.initialize_connection(volume, {"host": "host0"})
    client = connect_to_owner(cluster, volume)
    data = client.pread(512, 0)
    if new_data:
        client.pwrite(new_data, 0)
    client.shutdown()
    driver.terminate_connection(volume, {"host": "host0"})
    return data


def test_snapshots_clones_and_reverts_can_be_repeated(cluster, driver, volume):
    snapshot, restored_volume, clone = make_snapshot(volume), make_volume(iops_limit="500"), make_volume()
    restored_volume.size = 2
    for data, call in ((b"a", lambda: driver.create_snapshot(snapshot)),
                       (b"b", lambda: driver.create_cloned_volume(clone, volume))):
        access_first_sector(cluster, driver, volume, data * 512)
        call()
        access_first_sector(cluster, driver, volume, b"x" * 512)
        call()
    cluster.attach_volume(volume.name, "host2")  # An interrupted call has left it.
    for _ in range(2):
        driver.create_volume_from_snapshot(restored_volume, snapshot)
        driver.revert_to_snapshot(CONTEXT, volume, snapshot)
        assert not cluster.get_volume(volume.name)["revert_snapshot"]
    assert access_first_sector(cluster, driver, volume) == b"a" * 512
    for _ in range(2):
        driver.delete_snapshot(snapshot)
        driver.delete_volume(volume)
    description = cluster.get_volume(restored_volume.name)
    assert [description[key] for key in ("size_bytes", "disk_serial", "iops_limit")] == [
        2 * GIB, restored_volume.id[:20], 500]
    assert access_first_sector(cluster, driver, restored_volume) == b"a" * 512
    assert access_first_sector(cluster, driver, clone) == b"b" * 512


def test_deletion_removes_only_cinders_own_snapshots(cluster, driver, volume):
    driver.create_snapshot(make_snapshot(volume))
    cluster.run("snapshot", "create", "nightly", volume.name)
    with pytest.raises(exception.VolumeIsBusy, match="did not create: nightly"):
        driver.delete_volume(volume)
    assert len(cluster.run_json("snapshot", "list")) == 2
    cluster.run("snapshot", "delete", f"{volume.name}@nightly", "--yes")
    driver.delete_volume(volume)
    assert not cluster.list_volumes()


def test_foreign_volume_is_not_adopted(cluster, driver):
    volume = make_volume()
    cluster.create_volume(volume.name, "1G")
    with pytest.raises(exception.VolumeBackendAPIException, match="already exists"):
        driver.create_volume(volume)


@pytest.mark.parametrize("fault, remedy", [("kill", "start"), ("pause", "resume")])
def test_calls_fail_over_between_controllers(cluster, driver, fault, remedy):
    for controller in ("controller0", "controller1"):
        cluster.run("cluster", fault, controller)
        volume = make_volume()
        driver.create_volume(volume)
        driver.initialize_connection(volume, {"host": "host0"})
        driver.terminate_connection(volume, {"host": "host0"})
        driver.delete_volume(volume)
        cluster.run("cluster", remedy, controller)
    driver.get_volume_stats(refresh=True)
    assert not cluster.list_volumes()


def test_calls_succeed_if_each_first_reply_is_lost(cluster, driver, monkeypatch):
    run_attempt, answered_requests = driver._client._run_attempt, []

    def lose_first_reply(index, method, request, timeout):
        reply = run_attempt(index, method, request, timeout)
        if any(request is answered for answered in answered_requests):
            return reply
        answered_requests.append(request)
        raise ApiError("UNAVAILABLE", "the reply is lost")

    monkeypatch.setattr(driver._client, "_run_attempt", lose_first_reply)
    volume = make_volume(iops_limit="1000")
    driver.create_volume(volume)
    driver.initialize_connection(volume, {"host": "host0"})
    snapshot, clone = make_snapshot(volume), make_volume()
    driver.create_snapshot(snapshot)
    driver.create_cloned_volume(clone, volume)
    driver.extend_volume(volume, 2)
    driver.terminate_connection(volume, {"host": "host0"})
    driver.revert_to_snapshot(CONTEXT, volume, snapshot)
    driver.delete_snapshot(snapshot)
    driver.delete_volume(volume)
    driver.delete_volume(clone)
    assert not cluster.list_volumes()
    for kind in ("volume_attached", "snapshot_created", "revert_started"):
        assert len(cluster.run_json("events", "--kind", kind)) == 1


def test_driver_starts_during_outage_and_recovers(cluster, config_path):
    cluster.run("cluster", "kill", "controller0", "controller1")
    driver = start_driver(config_path, call_timeout=1)
    stats = driver.get_volume_stats(refresh=True)
    assert (stats["backend_state"], stats["free_capacity_gb"]) == ("down", 0)
    with pytest.raises(exception.VolumeBackendAPIException, match="UNAVAILABLE"):
        driver.create_volume(make_volume())
    cluster.run("cluster", "start", "controller0")
    wait_until(lambda: driver.get_volume_stats(refresh=True)["backend_state"] == "up")


def test_replaced_certificate_is_used_without_restart(cluster, driver, tmp_path):
    cluster.run("certificate", "revoke", tmp_path / "orchestrator.crt")
    wait_until(lambda: driver.get_volume_stats(refresh=True)["backend_state"] == "down")
    create_orchestrator_config(cluster, tmp_path / "new")
    shutil.copytree(tmp_path / "new", tmp_path, dirs_exist_ok=True)
    driver.create_volume(make_volume())


def test_detach_waits_for_restarting_host_instead_of_forcing(cluster, driver, volume, monkeypatch):
    monkeypatch.setattr("sidewinder_cinder.volume_operations.REFUSAL_TIMEOUT_SECONDS", 120)
    driver.initialize_connection(volume, {"host": "host0"})
    cluster.run("cluster", "stop", "host0")
    restart = threading.Timer(1, cluster.run, ("cluster", "start", "host0"))
    restart.start()
    driver.terminate_connection(volume, {"host": "host0"})
    restart.join()
    assert "forced" not in cluster.run("events", "--kind", "volume_detached").stdout


def test_evacuation_fences_the_host_that_does_not_answer(cluster, driver, volume):
    driver.initialize_connection(volume, {"host": "host0"})
    old_client = connect_to_owner(cluster, volume)
    old_client.pwrite(b"a" * 512, 0)
    cluster.run("cluster", "pause", "host0")
    late_write = old_client.aio_pwrite(b"x" * 512, 0)
    driver.terminate_connection(volume, {"host": "host0"})
    driver.initialize_connection(volume, {"host": "host1"})
    new_client = connect_to_owner(cluster, volume)
    assert new_client.pread(512, 0) == b"a" * 512
    new_client.pwrite(b"b" * 512, 0)
    cluster.run("cluster", "resume", "host0")
    with pytest.raises(nbd.Error):
        while not old_client.aio_command_completed(late_write):
            old_client.poll(-1)
    assert new_client.pread(512, 0) == b"b" * 512


def test_stale_attachment_is_removed_only_without_a_client(cluster, driver, volume):
    client = open_handle(cluster.attach_volume(volume.name, "host2"), timeout=0)
    for call in (lambda: driver.initialize_connection(volume, {"host": "host0"}),
                 lambda: driver.delete_volume(volume)):
        with pytest.raises(exception.VolumeIsBusy, match="host2"):
            call()
    client.shutdown()
    cluster.run("cluster", "pause", "host2")
    with pytest.raises(exception.VolumeBackendAPIException, match="may be in use on host2"):
        driver.delete_volume(volume)
    cluster.run("cluster", "resume", "host2")
    wait_until(lambda: (description := cluster.get_volume(volume.name))["refreshed"] and
               not description["attachment"]["has_client"])
    driver.initialize_connection(volume, {"host": "host0"})
    assert get_hosts(cluster, volume) == ["host0"]
    driver.delete_volume(volume)
    assert not cluster.list_volumes()


def test_host_stays_attached_for_its_other_attachment(cluster, driver, volume):
    driver.initialize_connection(volume, {"host": "host0"})
    record_attachments(volume, "host0", "host0")
    assert driver.terminate_connection(volume, {"host": "host0"}) is True
    assert get_hosts(cluster, volume) == ["host0"]


def test_invalid_connector_changes_nothing(cluster, driver, volume):
    driver.initialize_connection(volume, {"host": "host0"})
    record_attachments(volume, "host0")
    with pytest.raises(exception.InvalidConnectorException):
        driver.terminate_connection(volume, {"host": ""})
    with pytest.raises(exception.VolumeBackendAPIException, match="host9"):
        driver.initialize_connection(volume, {"host": "host9"})
    for host in ("host9", "not a name"):
        driver.terminate_connection(volume, {"host": host})
    assert get_hosts(cluster, volume) == ["host0"]


def test_image_replaces_old_data_and_is_uploaded_again(cluster, driver, volume):
    driver.copy_image_to_volume(CONTEXT, volume, FileImageService(b"o" * (1 << 20)), "old")
    image = b"n" * 4096 + bytes((1 << 20) - 8192) + b"n" * 4096
    driver.copy_image_to_volume(CONTEXT, volume, FileImageService(image), "new")
    uploaded = FileImageService()
    image_meta = {"id": "copy", "disk_format": "raw", "container_format": "bare"}
    driver.copy_volume_to_image(CONTEXT, volume, uploaded, image_meta)
    assert uploaded.data == image
    assert get_hosts(cluster, volume) == []
    record_attachments(volume, "host0")
    with pytest.raises(exception.VolumeDriverException, match="is attached"):
        driver.copy_volume_to_image(CONTEXT, volume, uploaded, image_meta)


def test_volume_type_is_validated_and_can_change(cluster, driver, volume):
    for extra_specs in ({"iops_limit": "-1"}, {"iops_limit": "1k"}, {"iops_limit": "9" * 19}, {"iops": "1"},
                        {"replica_count": "1"}, {"fencing": "any"}):
        with pytest.raises(exception.InvalidVolumeType):
            driver.create_volume(make_volume(**extra_specs))
    encrypted_volume = make_volume()
    encrypted_volume.encryption_key_id = str(uuid.uuid4())
    with pytest.raises(exception.VolumeDriverException, match="encrypted"):
        driver.create_volume(encrypted_volume)
    assert list(cluster.list_volumes()) == [volume.name]
    for extra_specs, expected_limits in (({"iops_limit": "700"}, (700, 0)),
                                         ({"bytes_per_second_limit": "8000000"}, (0, 8000000))):
        assert driver.retype(CONTEXT, volume, make_volume(**extra_specs).volume_type, {}, {})
        description = cluster.get_volume(volume.name)
        assert (description["iops_limit"], description["bytes_per_second_limit"]) == expected_limits


def test_volume_type_selects_replica_count(cluster, driver):
    volume = make_volume(replica_count="3")
    driver.create_volume(volume)
    assert len(cluster.get_replica_states(volume.name)) == 3
    assert driver.get_volume_stats(refresh=True)["provisioned_capacity_gb"] == 1.5
    assert driver.retype(CONTEXT, volume, make_volume().volume_type, {}, {})
    wait_until(lambda: len(cluster.get_replica_states(volume.name)) == 2)


def test_volume_type_selects_fencing_mode(cluster, driver):
    volume = make_volume(fencing="quorum")
    driver.create_volume(volume)
    for extra_specs, expected_mode in (({}, "quorum"), ({"fencing": "all"}, "all")):
        assert driver.retype(CONTEXT, volume, make_volume(**extra_specs).volume_type, {}, {})
        assert cluster.get_volume(volume.name)["effective_fencing"] == expected_mode


def test_capacity_counts_two_replicas_and_only_usable_disks(cluster, driver, volume):
    driver.extend_volume(volume, 10)
    stats = driver.get_volume_stats(refresh=True)
    assert stats["total_capacity_gb"] == pytest.approx(3 * 2 * 100 / 2, rel=0.05)
    assert stats["free_capacity_gb"] == pytest.approx(stats["total_capacity_gb"], abs=0.1)
    assert (stats["provisioned_capacity_gb"], stats["max_over_subscription_ratio"]) == (10, 4)
    client = open_handle(cluster.attach_volume(volume.name), timeout=0)
    for offset in range(0, 128 << 20, 16 << 20):
        client.pwrite(b"a" * (16 << 20), offset)
    wait_until(lambda: driver.get_volume_stats(refresh=True)["free_capacity_gb"] ==
               pytest.approx(stats["free_capacity_gb"] - 0.125, abs=0.02))
    cluster.run("cluster", "stop", "server0")
    wait_until(lambda: driver.get_volume_stats(refresh=True)["free_capacity_gb"] ==
               pytest.approx(stats["total_capacity_gb"] * 2 / 3, abs=0.5))


def test_green_threads_can_call_concurrently(config_path):
    """Cinder replaces the locks that gRPC uses by green ones, which native threads cannot share."""
    script = f"""if True:
        import eventlet
        eventlet.monkey_patch()
        import pathlib, sys
        from sidewinder_cinder.admin_client import AdminClient
        sys.setswitchinterval(1e-6)
        client = AdminClient(pathlib.Path({str(config_path)!r}), 60)
        print(sum(eventlet.GreenPool(32).imap(lambda _: len(client.call("ListHosts").hosts), range(2000))))"""
    assert subprocess.check_output(["python3", "-c", script], text=True, timeout=120) == "6000\n"
