"""The REST calls that the tests make as OpenStack's administrator."""

from keystoneauth1 import identity, session

from harness import wait_until
from processes import TIMEOUT_SECONDS

MICROVERSIONS = {"volumev3": "volume 3.70", "compute": "compute 2.93", "placement": "placement 1.39"}


class OpenStackApi:
    def __init__(self):
        self.session = session.Session(timeout=TIMEOUT_SECONDS, auth=identity.V3Password(
            "http://127.0.0.1:5000/v3", username="admin", password="test", project_name="admin",
            user_domain_id="default", project_domain_id="default"))

    def request(self, method, service, path, content_type="application/json", **options):
        """Returns the decoded reply. Raises an exception for an error status."""
        headers = {"Content-Type": content_type}
        if service in MICROVERSIONS:
            headers["OpenStack-API-Version"] = MICROVERSIONS[service]
        reply = self.session.request(path, method, headers=headers, **options,
                                     endpoint_filter={"service_type": service, "interface": "public"})
        return reply.json() if reply.content and "json" in reply.headers["Content-Type"] else reply.content

    def get(self, service, path):
        return self.request("GET", service, path)

    def post(self, service, path, /, **body):
        return self.request("POST", service, path, json=body)

    def wait_for_volume(self, volume_id, expected_status, interval=0.5):
        def get_settled_volume():
            volume = self.get("volumev3", f"/volumes/{volume_id}")["volume"]
            assert volume["status"] == expected_status or "error" not in volume["status"], volume
            return volume if volume["status"] == expected_status else None

        return wait_until(get_settled_volume, f"the volume is {expected_status}", TIMEOUT_SECONDS, interval)

    def create_volume(self, **fields):
        volume_id = self.post("volumev3", "/volumes", volume={"size": 1, **fields})["volume"]["id"]
        self.wait_for_volume(volume_id, "available")
        return volume_id

    def create_snapshot(self, volume_id):
        snapshot_id = self.post("volumev3", "/snapshots", snapshot={"volume_id": volume_id})["snapshot"]["id"]

        def is_available():
            status = self.get("volumev3", f"/snapshots/{snapshot_id}")["snapshot"]["status"]
            assert status != "error"
            return status == "available"

        wait_until(is_available, "the snapshot is available", TIMEOUT_SECONDS, interval=0.5)
        return snapshot_id

    def wait_for_server(self, server_id, expected_status):
        """Also waits for the end of the server's current task."""
        def get_settled_server():
            server = self.get("compute", f"/servers/{server_id}")["server"]
            assert server["status"] != "ERROR", server.get("fault")
            is_settled = server["status"] == expected_status and not server["OS-EXT-STS:task_state"]
            return server if is_settled else None

        return wait_until(get_settled_server, f"the server is {expected_status}", TIMEOUT_SECONDS, interval=1)

    def run_server_action(self, server_id, action, arguments, expected_status="ACTIVE"):
        self.post("compute", f"/servers/{server_id}/action", **{action: arguments})
        return self.wait_for_server(server_id, expected_status)
