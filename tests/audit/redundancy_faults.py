"""Scenarios for changes of the replica count or fencing mode, and for outages of a failure domain."""

import contextlib

from .faults import CRASHES
from .recovery_faults import RecoveryFaultDriver


class RedundancyFaultDriver(RecoveryFaultDriver):
    def _toggle_replica_counts(self):
        """Changes the count of half of the volumes from 2 to 3, or from 3 to 2."""
        for name in self._volumes[::2]:
            replica_count = 2 if self._get_volume(name)["replica_count"] == 3 else 3
            self._try_command("volume", "replicas", name, replica_count)

    @contextlib.contextmanager
    def _change_replica_counts(self):
        """Changes the counts before the block, and restores them after it without waiting for the copies."""
        volumes = self._cli.list_volumes()
        self._toggle_replica_counts()
        yield
        for volume in volumes:
            self._cli.retry_command("volume", "replicas", volume["name"], volume["replica_count"])

    def run_count_change_during_freeze_scenario(self):
        with self._change_replica_counts(), self._inject_disk_fault("freeze", self._servers[0]):
            self._sleep_randomly(0, 2)
            self._toggle_replica_counts()
            self.run_server_outage_scenario()

    def run_count_change_during_move_scenario(self):
        self._move_volumes()
        with self._change_replica_counts():
            self.run_crash_during_move_scenario()

    def run_count_change_during_drain_scenario(self):
        self._cli.retry_command("server", "drain", self._servers[0])
        with self._change_replica_counts():
            self._restart_nodes(self._random.choice(self._servers + self._hosts))
        self._cli.retry_command("server", "drain", self._servers[0], "--cancel")

    def run_count_change_during_takeover_scenario(self):
        with self._change_replica_counts():
            self._random.choice([self.run_isolated_takeover_scenario, self.run_paused_takeover_scenario,
                                 self.run_split_takeover_scenario])()

    def run_count_change_during_migration_scenario(self):
        with self._migrate_volumes(), self._change_replica_counts():
            self.run_server_outage_scenario()

    def run_count_change_before_etcd_restore_scenario(self):
        with self._change_replica_counts():
            with self._roll_back_etcd():
                self._cli.wait_until_healthy()
                self._move_volumes()
                for _ in range(self._random.randint(1, 3)):
                    self._sleep_randomly(0, 3)
                    self._toggle_replica_counts()
                self._random.choice([self.run_freeze_scenario, self._take_over_volumes])()
            self._restart_nodes(self._random.choice(self._servers + self._hosts))
        self._cli.wait_until_healthy()

    def run_quorum_takeover_scenario(self):
        """The old host keeps one server. The takeover of a quorum volume must serve within 10 s."""
        self._cli.wait_until_healthy()
        volume = self._get_volume(self._random.choice(self._volumes))
        isolated = [volume["host"], self._random.choice(volume["replicas"])["server"]]
        others = [node for node in self._servers + self._hosts + self._control_nodes if node not in isolated]
        successor = next(host for host in self._hosts if host not in isolated)
        self._cli.retry_command("volume", "fencing", volume["name"], "quorum")
        with self._partition_nodes(isolated, others):
            self._sleep_randomly(0, 2)
            self._require_quorum_takeover(volume["name"], successor)
            self._sleep_randomly()
        self._cli.retry_command("volume", "fencing", volume["name"], volume["fencing"])

    def run_fencing_change_during_takeover_scenario(self):
        volumes = self._cli.list_volumes()
        for volume in volumes:
            self._try_command("volume", "fencing", volume["name"], self._random.choice(["all", "quorum"]))
        self._random.choice([self.run_isolated_takeover_scenario, self.run_split_takeover_scenario])()
        for volume in volumes:
            self._cli.retry_command("volume", "fencing", volume["name"], volume["fencing"])

    def _list_domain_nodes(self):
        """Returns the servers and the hosts of the first host's domain, or else of the first server's."""
        servers, hosts = ({row["name"]: row["failure_domain"] for row in self._cli.query_json(noun, "list")}
                          for noun in ("server", "host"))
        domain = self._random.choice([hosts[self._hosts[0]], None]) or servers[self._servers[0]]
        domain_servers, domain_hosts = ([name for name in nodes if nodes[name] == domain]
                                        for nodes in (servers, hosts))
        self._hosts.sort(key=lambda host: host not in domain_hosts)  # Takeovers leave the domain.
        return domain_servers, domain_hosts

    def run_domain_outage_scenario(self):
        """The domain returns during the rebuilds of its replicas, or after them."""
        self._cli.wait_until_healthy()
        servers, hosts = self._list_domain_nodes()
        # A suspended owner attaches again when it returns.
        names = [volume["name"] for volume in self._cli.list_volumes() if volume["host"] in hosts]
        with (self._record_fault("attach", *names),
              self._interrupt_nodes(*servers, *hosts, kinds=[*CRASHES, "pause"])):
            if hosts:
                self._take_over_volumes(timeout=4)
            self._sleep_randomly(3, 12)

    def run_domain_partition_scenario(self):
        """The domain's guests keep running, and its nodes still reach each other."""
        self._cli.wait_until_healthy()
        servers, hosts = self._list_domain_nodes()
        others = [node for node in self._servers + self._hosts + self._control_nodes
                  if node not in servers + hosts]
        with self._partition_nodes(servers + hosts, others):
            self._sleep_randomly(0, 3)
            if hosts:
                self._take_over_volumes(timeout=4)
            self._sleep_randomly(3, 10)
