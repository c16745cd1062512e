"""A client of the admin API that fails over between controllers. See docs/api.md."""

import random
import secrets
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Iterator

import grpc
from eventlet import tpool
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Message = Any  # The classes are built at run time from SCHEMA_PATH.

SCHEMA_PATH = Path(__file__).with_name("admin.descriptors")  # The package's build compiles it.
SERVICE_NAMES = ("sidewinder.pb.admin.AdminService", "sidewinder.pb.admin.SnapshotService")
# Doubles whenever it expires, since a call may wait several seconds for a host.
FIRST_ATTEMPT_TIMEOUT_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.2
CHANNEL_OPTIONS = (
    ("grpc.ssl_target_name_override", "controller.sidewinder"),
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),  # A new channel must not inherit a failed connection.
)


class ApiError(Exception):
    """A failed call. `code` is the name of its gRPC status."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        # gRPC reports CANCELLED if the controller stops during a call.
        self.is_outcome_unknown = code in ("UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED")


def load_method_descriptors() -> dict[str, Any]:
    pool = descriptor_pool.DescriptorPool()
    for schema in descriptor_pb2.FileDescriptorSet.FromString(SCHEMA_PATH.read_bytes()).file:
        pool.Add(schema)
    return {method.name: method for name in SERVICE_NAMES for method in pool.FindServiceByName(name).methods}


class AdminClient:
    """Takes a configuration file in the format of the command line's. Must not be used across a fork."""

    def __init__(self, config_path: Path, call_timeout_seconds: float) -> None:
        config = tomllib.loads(config_path.read_text())
        self._addresses: list[str] = config["controllers"]
        if not self._addresses:
            raise ValueError("controllers is empty")
        self._tls_paths = [] if config.get("transport") == "plaintext" else [
            config_path.parent / config["tls"][key] for key in ("ca_file", "key_file", "certificate_file")]
        self._call_timeout_seconds = call_timeout_seconds
        self._methods = load_method_descriptors()
        self._message_factory = message_factory.MessageFactory()
        self._preferred_index = random.randrange(len(self._addresses))
        self._tls_files = [path.read_bytes() for path in self._tls_paths]
        self._idle_channels: dict[int, list[Any]] = {}  # By the index of the address.

    def call(self, method: str, /, **fields: object) -> Message:
        """Returns the reply, or raises ApiError. Every attempt has the same `request_id`."""
        request_type = self._methods[method].input_type
        request = self._message_factory.GetPrototype(request_type)(**fields)
        if "request_id" in request_type.fields_by_name and not request.request_id:
            request.request_id = 1 + secrets.randbits(63)
        deadline = time.monotonic() + self._call_timeout_seconds
        attempt_timeout = FIRST_ATTEMPT_TIMEOUT_SECONDS
        failure_count = 0
        while True:
            index = self._preferred_index
            try:
                return self._run_attempt(index, method, request,
                                         min(attempt_timeout, deadline - time.monotonic()))
            except ApiError as error:
                if not error.is_outcome_unknown:
                    if failure_count > 0:
                        self._cancel_earlier_attempts(request)
                    raise
                # gRPC reconnects only while a thread waits in it, and a failed channel refuses calls at once.
                self._idle_channels.pop(index, None)
                self._preferred_index = (index + 1) % len(self._addresses)
                if time.monotonic() + RETRY_INTERVAL_SECONDS >= deadline:
                    raise
                if error.code == "DEADLINE_EXCEEDED":
                    attempt_timeout *= 2
            failure_count += 1
            if failure_count % len(self._addresses) == 0:
                time.sleep(RETRY_INTERVAL_SECONDS)

    @contextmanager
    def _lease_channel(self, index: int) -> Iterator[Any]:
        """Yields a channel for one call. Its locks are green under eventlet, so threads must not share it."""
        tls_files = [path.read_bytes() for path in self._tls_paths]
        if tls_files != self._tls_files:  # The certificate has been renewed.
            self._tls_files = tls_files
            self._idle_channels.clear()
        idle_channels = self._idle_channels.setdefault(index, [])
        if idle_channels:
            channel = idle_channels.pop()
        elif tls_files:
            credentials = grpc.ssl_channel_credentials(*tls_files)
            channel = grpc.secure_channel(self._addresses[index], credentials, CHANNEL_OPTIONS)
        else:
            channel = grpc.insecure_channel(self._addresses[index], CHANNEL_OPTIONS)
        yield channel
        idle_channels.append(channel)

    def _run_attempt(self, index: int, method: str, request: Message, timeout: float) -> Message:
        def send_request(stub: Any) -> bytes | ApiError:
            try:
                return bytes(stub(request.SerializeToString(), timeout=timeout))
            except grpc.RpcError as error:
                return ApiError(error.code().name, f"{method} at {self._addresses[index]} failed with "
                                                   f"{error.code().name}: {error.details()}")

        path = f"/{self._methods[method].containing_service.full_name}/{method}"
        with self._lease_channel(index) as channel:
            # A native thread, because gRPC would block all of the service's green threads.
            result = tpool.execute(send_request, channel.unary_unary(path))
        if isinstance(result, ApiError):
            raise result
        reply_type = self._methods[method].output_type
        return self._message_factory.GetPrototype(reply_type).FromString(result)

    def _cancel_earlier_attempts(self, request: Message) -> None:
        """Keeps a delayed attempt of a refused request from taking effect later."""
        if not hasattr(request, "name") or not hasattr(request, "request_id"):
            return
        try:
            self.call("CancelRequest", volume=request.name, request_id=request.request_id)
        except ApiError as error:
            if error.code not in ("NOT_FOUND", "ALREADY_EXISTS"):
                raise
