"""Short runs of the benchmarks. Their requirements apply; their speed targets do not."""

import tempfile

import pytest

import burst
import chaos
import data_path
import large_discard
import mass_freeze
import partial_stall
import resync_storm
import server_outage
import server_restart
import startup
import volume_operations
from harness import BUILD_DIRECTORY

SMALL_SCENARIO = "--volumes 20 --hosts 4 --peer-servers 2 --disks-per-server 2 --rate 300 --load-threads 1"


@pytest.fixture
def check_benchmark(request):
    def check(benchmark, options):
        arguments = benchmark.parse_arguments([
            *options.split(), "--data-directory", tempfile.gettempdir(),
            "--output-directory", str(BUILD_DIRECTORY / "test-logs" / request.node.name)])
        summary = benchmark.run_benchmark(arguments)
        print(summary)
        assert summary.failure_count == 0

    return check


def test_large_cluster_and_volumes_use_little_space(check_benchmark):
    check_benchmark(startup, "")


@pytest.mark.parametrize("outage", server_outage.OUTAGES)
def test_server_outage(check_benchmark, outage):
    check_benchmark(server_outage, f"--outage {outage} --outage-seconds 3 --rate 500")


@pytest.mark.parametrize("variant", ["", "--control-plane-down", "--survivor-burst --burst-factor 3"],
                         ids=["plain", "control_plane_down", "survivor_burst"])
def test_mass_freeze(check_benchmark, variant):
    check_benchmark(mass_freeze, f"{SMALL_SCENARIO} --freeze-seconds 4 --steady-seconds 1 {variant}")


def test_fully_allocated_server_restarts(check_benchmark):
    check_benchmark(server_restart, "--volumes 3 --hosts 2 --disks 2 --rate 300 --rounds 2")


def test_resync_storm(check_benchmark):
    check_benchmark(resync_storm, f"{SMALL_SCENARIO} --freeze-seconds 4 --steady-seconds 1 "
                                  "--server-bandwidth 10M")


def test_burst_causes_no_ejection(check_benchmark):
    check_benchmark(burst, f"{SMALL_SCENARIO} --burst-factor 3 --writes 1500 --idle-writes 8")


@pytest.mark.parametrize("variant", partial_stall.FAULT_COMMANDS)
def test_partial_stall(check_benchmark, variant):
    check_benchmark(partial_stall, f"{SMALL_SCENARIO} --rate 1000 --fault-seconds 6 --variants {variant}")


@pytest.mark.parametrize("seed", [1, 2])
def test_chaos(check_benchmark, seed):
    check_benchmark(chaos, f"--seed {seed} --seconds 0 --rounds 4 --rate 500")


def test_large_discard_does_not_disturb_a_neighbor(check_benchmark):
    check_benchmark(large_discard, "--volume-gib 3")


def test_data_path_measures_every_case(tmp_path):
    options = "--systems nbd-tls vhost-plaintext --rounds 1 --seconds 1 --volume-mib 32".split()
    table = data_path.run_benchmark(data_path.parse_arguments([*options, f"--output-directory={tmp_path}"]))
    assert {row.partition(",")[0] for row in table.samples} == data_path.CASES.keys()
    assert table.samples["write, k IOPS"]["vhost-plaintext"][0] > 0


def test_volume_operations_keep_the_data():
    table = volume_operations.run_benchmark(
        volume_operations.parse_arguments("--rounds 1 --seconds 1 --data-mib 32".split()))
    assert table.samples["degraded 4 KiB writes, k IOPS"][volume_operations.COLUMN][0] > 0
