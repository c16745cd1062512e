"""Measures the driver's share of Cinder's calls. Not part of the stage, since it needs idle cores."""

import re
import statistics
import time
import uuid

from harness import wait_until
from processes import LOG_DIRECTORY, TIMEOUT_SECONDS

VOLUME_COUNT = 200
MAX_DRIVER_MILLISECONDS = 100


def test_driver_adds_little_to_each_call(cloud):
    api = cloud.api
    api.request("PUT", "volumev3", f"/os-quota-sets/{api.session.get_project_id()}",
                json={"quota_set": {"volumes": -1, "gigabytes": -1}})

    def create_volume(index):
        volume_id = api.post("volumev3", "/volumes", volume={"size": 50 * (1 + index % 10)})["volume"]["id"]
        return api.wait_for_volume(volume_id, "available", interval=0.05)["id"]

    def attach_volume(index):
        return api.post("volumev3", "/attachments", attachment={
            "volume_uuid": volume_ids[index], "instance_uuid": str(uuid.uuid4()),
            "connector": {"host": f"host{index % 2}"}})["attachment"]["id"]

    def detach_volume(index):
        api.request("DELETE", "volumev3", f"/attachments/{attachment_ids[index]}")

    def delete_volume(index):
        api.request("DELETE", "volumev3", f"/volumes/{volume_ids[index]}")
        wait_until(lambda: not api.get("volumev3", f"/volumes?id={volume_ids[index]}")["volumes"],
                   "the volume is deleted", TIMEOUT_SECONDS, interval=0.05)

    longest_milliseconds = {}

    def time_calls(operation, call):
        start_time = time.monotonic()
        results = list(map(call, range(VOLUME_COUNT)))
        mean_milliseconds = 1000 * (time.monotonic() - start_time) / VOLUME_COUNT
        log_text = (LOG_DIRECTORY / "cinder-volume.log").read_text()
        durations = sorted(map(float, re.findall(rf"{operation} of \S+ took (\S+) ms", log_text)))
        assert len(durations) == VOLUME_COUNT
        print(f"{operation}: {mean_milliseconds:.0f} ms through Cinder; the driver's median is "
              f"{statistics.median(durations):.1f} ms, p99 {durations[-3]} ms, maximum {durations[-1]} ms")
        longest_milliseconds[operation] = durations[-1]
        return results

    volume_ids = time_calls("create_volume", create_volume)
    attachment_ids = time_calls("initialize_connection", attach_volume)
    assert sum(bool(volume["host"]) for volume in cloud.cluster.list_volumes().values()) == VOLUME_COUNT
    time_calls("terminate_connection", detach_volume)
    time_calls("delete_volume", delete_volume)
    assert not cloud.cluster.list_volumes()
    assert max(longest_milliseconds.values()) < MAX_DRIVER_MILLISECONDS
