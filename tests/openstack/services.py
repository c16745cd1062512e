"""Debian's OpenStack services on loopback, with a local Sidewinder cluster as their only block storage."""

import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api import OpenStackApi
from harness import Cluster, wait_until
from processes import TIMEOUT_SECONDS, call_main, run_script, start_process, switch_user, wait_for_port

TEST_DIRECTORY = Path(__file__).parent
CREDENTIALS = """auth_type = password
auth_url = http://127.0.0.1:5000/v3
username = admin
password = test
project_name = admin
user_domain_name = Default
project_domain_name = Default"""
SOCKET_DIRECTORY = "/run/sidewinder/sockets"
ENDPOINTS = {"volumev3": ("cinderv3", "8776/v3/%(project_id)s"), "compute": ("nova", "8774/v2.1"),
             "placement": ("placement", "8778"), "image": ("glance", "9292")}


def create_orchestrator_config(cluster, directory):
    """Issues a certificate into `directory`, and returns the path of the driver's configuration there."""
    cluster.run("certificate", "issue", "cinder", "--role", "orchestrator", "--ca-directory",
                cluster.directory / "ca", "--output-directory", directory)
    path = directory / "orchestrator.toml"
    path.write_text((cluster.directory / "admin/admin.toml").read_text().replace("admin", "orchestrator"))
    return path


def start_service(project, name, *arguments, log_name=None, prefix=()):
    """Starts a service of Cinder or Nova as that project's user."""
    return start_process(log_name or f"{project}-{name}", *prefix, *switch_user(project),
                         *call_main(f"{project}.cmd.{name}", f"{project}-{name}"),
                         "--config-file", f"/etc/{project}/{project}.conf", *arguments)


def install_config_files():
    for source in TEST_DIRECTORY.glob("etc/*/*"):
        target = "/" / source.relative_to(TEST_DIRECTORY)
        target.parent.mkdir(exist_ok=True)
        text = source.read_text()
        if target.stem in ("placement", "glance-api", "cinder", "nova"):
            text = (TEST_DIRECTORY / "etc/common.conf").read_text() + text
        target.write_text(text.replace("@credentials@", CREDENTIALS))
    Path("/etc/hosts").write_text("127.0.0.1 localhost host2\n127.0.0.10 host0\n127.0.0.11 host1\n")
    shutil.move("/usr/bin/qemu-system-x86_64", "/usr/libexec")
    shutil.copy(TEST_DIRECTORY / "qemu_wrapper.py", "/usr/bin/qemu-system-x86_64")


def start_database():
    run_script("mariadb", "install -d -o mysql /run/mysqld")
    process = start_process("mariadb", "mariadbd", "--user=mysql", "--bind-address=127.0.0.1",
                            "--innodb-flush-log-at-trx-commit=0", "--innodb-use-native-aio=0",
                            "--max-connections=500")
    wait_for_port(process, 3306)
    for name in ("keystone", "placement", "glance", "cinder", "nova", "nova_api", "nova_cell0"):
        subprocess.run(["mariadb", "-e", f"create database {name} character set utf8; grant all on {name}.* "
                        "to openstack@'127.0.0.1' identified by 'test'"], check=True)


def start_keystone():
    urls = " ".join(f"--bootstrap-{interface}-url=http://127.0.0.1:5000/v3"
                    for interface in ("public", "internal", "admin"))
    run_script("keystone", f"""
        keystone-manage db_sync
        keystone-manage fernet_setup --keystone-user root --keystone-group root
        keystone-manage bootstrap --bootstrap-password test --bootstrap-region-id RegionOne {urls}""")
    keystone = start_process("keystone", "keystone-wsgi-public", "--host", "127.0.0.1", "--port", 5000)
    wait_for_port(keystone, 5000)
    api = OpenStackApi()
    for service_type, (name, path) in ENDPOINTS.items():
        service = api.post("identity", "/services", service={"type": service_type, "name": name})["service"]
        for interface in ("public", "internal", "admin"):
            api.post("identity", "/endpoints", endpoint={
                "service_id": service["id"], "interface": interface, "region_id": "RegionOne",
                "url": f"http://127.0.0.1:{path}"})


def start_placement():
    run_script("placement", "placement-manage db sync")
    wait_for_port(start_process("placement", "placement-api", "--host", "127.0.0.1", "--port", 8778), 8778)


def start_glance():
    manage = start_process("glance", *call_main("glance.cmd.manage", "glance-manage"), "db_sync")
    assert manage.wait(TIMEOUT_SECONDS) == 0
    wait_for_port(start_process("glance", *call_main("glance.cmd.api", "glance-api")), 9292)


def create_nova_databases():
    run_script("nova-manage", """
        nova-manage api_db sync
        nova-manage cell_v2 map_cell0
        nova-manage cell_v2 create_cell --name cell1
        nova-manage db sync""", switch_user("nova"))


class ComputeHost:
    """Mount and UTS namespaces with a libvirtd, a nova-compute and the Sidewinder host daemon `name`."""

    def __init__(self, cluster, index):
        self.name = f"host{index}"
        self.address = f"127.0.0.{10 + index}"
        self._cluster = cluster
        holder = subprocess.Popen(["unshare", "--mount", "--uts", "sh", "-c", "echo; exec sleep infinity"],
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        holder.stdout.readline()
        self.prefix = ["nsenter", "--target", str(holder.pid), "--mount", "--uts"]
        run_script(f"libvirtd-{self.name}", f"""
            hostname {self.name}
            for directory in /run /var/lib/libvirt /etc/libvirt/qemu /var/cache/libvirt; do
              mount -t tmpfs -o mode=755 tmpfs $directory
            done
            mount --mkdir -t tmpfs -o mode=755,uid=nova tmpfs /var/lib/nova/instances
            mkdir -p /run/lock /output/logs/libvirt-{self.name}/qemu
            mount --bind /output/logs/libvirt-{self.name} /var/log/libvirt
            printf '%s\\n' listen_tls=0 listen_tcp=1 'listen_addr="{self.address}"' 'auth_tcp="none"' \\
              'auth_unix_rw="none"' 'auth_unix_ro="none"' 'unix_sock_rw_perms="0777"' keepalive_interval=-1 \\
              'host_uuid="11111111-2222-3333-4444-55555555555{index}"' >/run/libvirtd.conf
            printf '%s\\n' [DEFAULT] host={self.name} [serial_console] proxyclient_address={self.address} \\
              >/run/nova-host.conf
            virtlogd --daemon""", self.prefix)
        libvirtd = start_process(f"libvirtd-{self.name}", *self.prefix, "libvirtd", "--listen", "--config",
                                 "/run/libvirtd.conf")
        wait_for_port(libvirtd, 16509, self.address)
        config_path = cluster.directory / self.name / "host.toml"
        config_path.write_text(f'socket_directory = "{SOCKET_DIRECTORY}"\n' +
                               re.sub("(?m)^socket_directory.*", "", config_path.read_text()))
        self.restart_daemon("stop")

    def run(self, *command):
        return subprocess.check_output([*self.prefix, *command], text=True, timeout=TIMEOUT_SECONDS)

    def restart_daemon(self, stop_command):
        """`stop_command` is "stop" or "kill"."""
        for command in (stop_command, "start"):
            self.run("sidewinder", "cluster", command, self.name, "--cluster", self._cluster.directory)

    def start_nova_compute(self):
        self.nova_compute = start_service("nova", "compute", "--config-file", "/run/nova-host.conf",
                                          log_name=f"nova-compute-{self.name}", prefix=self.prefix)


class Cloud:
    """host0 and host1 run guests, and host2 runs Cinder."""

    def __init__(self):
        install_config_files()
        self.cluster = Cluster(hosts=3, controllers=2, servers=4,
                               set=[f"host2.socket_directory={SOCKET_DIRECTORY}", "host.socket_group=kvm"])
        rabbitmq = start_process("rabbitmq", "env", "RABBITMQ_NODE_IP_ADDRESS=127.0.0.1",
                                 "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2 +sbwt none", "rabbitmq-server")
        start_process("neutron", "python3", TEST_DIRECTORY / "neutron_stub.py")
        start_database()
        steps = (create_nova_databases, start_keystone, self._start_hosts, start_placement, start_glance,
                 lambda: run_script("cinder-manage", "cinder-manage db sync", switch_user("cinder")))
        with ThreadPoolExecutor(len(steps)) as executor:
            list(executor.map(lambda step: step(), steps))
        wait_for_port(rabbitmq, 5672)
        self.api = OpenStackApi()
        self._start_cinder_and_nova()

    def _start_hosts(self):
        self.cluster.start()
        self.hosts = {host.name: host for host in (ComputeHost(self.cluster, index) for index in range(2))}
        create_orchestrator_config(self.cluster, Path("/etc/cinder/sidewinder"))
        run_script("cinder-volume", "chown -R cinder: /etc/cinder/sidewinder; adduser cinder kvm")

    def _start_cinder_and_nova(self):
        apis = {8776: start_service("cinder", "api"), 8774: start_service("nova", "api")}
        for project, name in (("cinder", "scheduler"), ("nova", "scheduler"), ("nova", "conductor")):
            start_service(project, name)
        self.cinder_volume = start_service("cinder", "volume")
        for host in self.hosts.values():
            host.start_nova_compute()
        for port, process in apis.items():
            wait_for_port(process, port)
        wait_until(lambda: self.api.get("volumev3", "/scheduler-stats/get_pools")["pools"],
                   "Cinder's scheduler knows the backend", TIMEOUT_SECONDS, interval=1)
        wait_until(self._has_compute_inventories, "Placement knows both hosts", TIMEOUT_SECONDS, interval=1)
        run_script("nova-manage", "nova-manage cell_v2 discover_hosts", switch_user("nova"))

    def restart_cinder_volume(self):
        os.killpg(self.cinder_volume.pid, signal.SIGKILL)
        self.cinder_volume = start_service("cinder", "volume")

    def _has_compute_inventories(self):
        assert all(host.nova_compute.poll() is None for host in self.hosts.values()), "a service has exited"
        providers = self.api.get("placement", "/resource_providers?resources=VCPU:1")["resource_providers"]
        return len(providers) == len(self.hosts)
