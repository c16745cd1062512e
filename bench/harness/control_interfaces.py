"""The same administrative operations through the command line and through gRPC."""

import subprocess
import tomllib
from typing import Any, Callable, Sequence

from .cluster import Cluster
from .paths import REPOSITORY_ROOT
from .polling import wait_until

HOST = "host0"


class CommandLineInterface:
    """Each method returns once its operation has ended."""

    name = "command line"

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def create_volume(self, volume: str, size: int) -> None:
        self._cluster.run("volume", "create", volume, "--size", size)

    def attach_volume(self, volume: str) -> None:
        self._cluster.run("volume", "attach", volume, "--host", HOST)

    def resize_volume(self, volume: str, size: int) -> None:
        self._cluster.run("volume", "resize", volume, "--size", size)

    def detach_volume(self, volume: str) -> None:
        self._cluster.run("volume", "detach", volume)

    def delete_volume(self, volume: str) -> None:
        self._cluster.run("volume", "delete", volume, "--yes", "--delete-snapshots")

    def list_volumes(self) -> None:
        self._cluster.run("volume", "list", "--json")

    def get_status(self) -> None:
        self._cluster.run("status")

    def create_snapshot(self, volume: str, snapshot: str) -> None:
        self.create_snapshot_group([volume], snapshot)

    def create_snapshot_group(self, volumes: Sequence[str], snapshot: str) -> None:
        self._cluster.run("snapshot", "create", snapshot, *volumes)

    def list_snapshots(self) -> None:
        self._cluster.run("snapshot", "list", "--json")

    def delete_snapshot(self, volume: str, snapshot: str) -> None:
        self._cluster.run("snapshot", "delete", f"{volume}@{snapshot}", "--yes")

    def clone_snapshot(self, volume: str, snapshot: str, clone: str) -> None:
        self._cluster.run("volume", "create", clone, "--from-snapshot", f"{volume}@{snapshot}")

    def clone_volume(self, volume: str, clone: str) -> None:
        self._cluster.run("volume", "create", clone, "--from-volume", volume)

    def revert_volume(self, volume: str, snapshot: str) -> None:
        self._cluster.run("snapshot", "revert", f"{volume}@{snapshot}", "--yes", "--wait")

    def export_snapshot(self, volume: str, snapshot: str, base: str) -> None:
        self._cluster.run("snapshot", "export", f"{volume}@{snapshot}", "--host", HOST, "--since", base)

    def unexport_snapshot(self, volume: str, snapshot: str) -> None:
        self._cluster.run("snapshot", "unexport", f"{volume}@{snapshot}", "--host", HOST)

    def move_replica(self, volume: str, server: str) -> None:
        self._cluster.run("volume", "move", volume, "--from", server, "--wait", timeout=600)

    def set_replica_count(self, volume: str, replica_count: int) -> None:
        self._cluster.run("volume", "replicas", volume, replica_count, "--wait", timeout=600)


class GrpcInterface:
    """Has the methods of CommandLineInterface, on one channel. Needs python3-grpcio and python3-protobuf."""

    name = "gRPC"

    def __init__(self, cluster: Cluster) -> None:
        import grpc
        from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

        descriptors = subprocess.check_output(
            ["protoc", "--include_imports", "--descriptor_set_out=/dev/stdout", "proto/snapshot_admin.proto"],
            cwd=REPOSITORY_ROOT)
        pool = descriptor_pool.DescriptorPool()
        for schema in descriptor_pb2.FileDescriptorSet.FromString(descriptors).file:
            pool.Add(schema)
        self._methods = {method.name: method for service in ("AdminService", "SnapshotService")
                         for method in pool.FindServiceByName(f"sidewinder.pb.admin.{service}").methods}
        self._get_class = message_factory.MessageFactory().GetPrototype
        directory = cluster.directory / "admin"
        config = tomllib.loads((directory / "admin.toml").read_text())
        files = [(directory / config["tls"][key]).read_bytes()
                 for key in ("ca_file", "key_file", "certificate_file")]
        self._channel = grpc.secure_channel(config["controllers"][0], grpc.ssl_channel_credentials(*files), (
            ("grpc.ssl_target_name_override", "controller.sidewinder"), ("grpc.enable_http_proxy", 0),
            ("grpc.max_receive_message_length", -1)))
        self.get_status()

    def _call(self, method_name: str, /, **fields: object) -> Any:
        method = self._methods[method_name]
        stub = self._channel.unary_unary(f"/{method.containing_service.full_name}/{method_name}")
        request = self._get_class(method.input_type)(**fields)
        return self._get_class(method.output_type).FromString(stub(request.SerializeToString(), timeout=120))

    def _wait_for_volume(self, volume: str, predicate: Callable[[Any], bool]) -> None:
        wait_until(lambda: predicate(self._call("GetVolume", name=volume)), "the operation ends", 600, 0.01)

    def _wait_for_replicas(self, volume: str) -> None:
        self._wait_for_volume(volume, lambda reply: all((reply.state == reply.HEALTHY,
                                                         len(reply.replicas) == reply.replica_count)))

    def create_volume(self, volume: str, size: int) -> None:
        self._call("CreateVolume", name=volume, size_bytes=size)

    def attach_volume(self, volume: str) -> None:
        self._call("AttachVolume", name=volume, host=HOST)

    def resize_volume(self, volume: str, size: int) -> None:
        self._call("ResizeVolume", name=volume, size_bytes=size)

    def detach_volume(self, volume: str) -> None:
        self._call("DetachVolume", name=volume)

    def delete_volume(self, volume: str) -> None:
        self._call("DeleteVolumeAndSnapshots", name=volume)

    def list_volumes(self) -> None:
        self._call("ListVolumes")

    def get_status(self) -> None:
        self._call("GetStatus")

    def create_snapshot(self, volume: str, snapshot: str) -> None:
        self._call("CreateSnapshot", name=volume, snapshot=snapshot)

    def create_snapshot_group(self, volumes: Sequence[str], snapshot: str) -> None:
        self._call("CreateSnapshotGroup", volumes=volumes, snapshot=snapshot)

    def list_snapshots(self) -> None:
        self._call("ListSnapshots", page_size=10000)

    def delete_snapshot(self, volume: str, snapshot: str) -> None:
        self._call("DeleteSnapshot", name=volume, snapshot=snapshot)

    def clone_snapshot(self, volume: str, snapshot: str, clone: str) -> None:
        self._call("CloneVolume", name=clone, source_volume=volume, source_snapshot=snapshot)

    def clone_volume(self, volume: str, clone: str) -> None:
        self._call("CloneVolume", name=clone, source_volume=volume)

    def revert_volume(self, volume: str, snapshot: str) -> None:
        self._call("RevertSnapshot", name=volume, snapshot=snapshot)
        self._wait_for_volume(volume, lambda reply: not reply.revert_snapshot)

    def export_snapshot(self, volume: str, snapshot: str, base: str) -> None:
        self._call("ExportSnapshot", name=volume, snapshot=snapshot, host=HOST, since=base)

    def unexport_snapshot(self, volume: str, snapshot: str) -> None:
        self._call("UnexportSnapshot", name=volume, snapshot=snapshot, host=HOST)

    def move_replica(self, volume: str, server: str) -> None:
        self._call("MoveVolume", name=volume, from_server=server)
        self._wait_for_replicas(volume)

    def set_replica_count(self, volume: str, replica_count: int) -> None:
        self._call("SetReplicaCount", name=volume, replica_count=replica_count)
        self._wait_for_replicas(volume)
