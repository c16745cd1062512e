"""Short runs of the benchmarks. Their requirements apply; their speed targets do not."""

import re
import tempfile

import pytest

import block_status
import bulk_copy
import burst
import chaos
import clone_spreading
import cpu_cost
import data_path
import full_volumes
import interface_times
import large_discard
import mass_freeze
import overload
import partial_stall
import resync_storm
import server_outage
import server_restart
import startup
import volume_operations
from harness import BUILD_DIRECTORY, MAX_GUEST_WAIT_MS, wait_until
from harness.background_limit import Sample, bound_busiest_second
from harness.benchmark import Summary

SMALL_SCENARIO = "--volumes 20 --hosts 4 --peer-servers 2 --disks-per-server 2 --rate 300 --load-threads 1"


@pytest.fixture
def run_benchmark(request):
    def run(benchmark, options):
        arguments = benchmark.parse_arguments([
            *options.split(), "--data-directory", tempfile.gettempdir(),
            "--output-directory", str(BUILD_DIRECTORY / "test-logs" / request.node.name)])
        summary = benchmark.run_benchmark(arguments)
        print(summary)
        return summary

    return run


@pytest.fixture
def check_benchmark(run_benchmark):
    def check(benchmark, options):
        assert run_benchmark(benchmark, options).failure_count == 0

    return check


@pytest.mark.parametrize("target_value, required_value, exit_status", [(1, 1, 0), (2, 1, 3), (2, 2, 1)])
def test_exit_status_distinguishes_a_missed_target(target_value, required_value, exit_status):
    summary = Summary("title")
    summary.add_target("target", target_value, maximum=1)
    summary.add_requirement("requirement", required_value, maximum=1)
    with pytest.raises(SystemExit) as error:
        summary.print_and_exit()
    assert error.value.code == exit_status


def test_large_cluster_and_volumes_use_little_space(check_benchmark):
    check_benchmark(startup, "")


def test_guests_run_from_spreading_clones(check_benchmark):
    check_benchmark(clone_spreading,
                    "--servers 6 --disks-per-server 1 --clones 25 --image-mib 128 --guests 1")


def test_interface_times(run_benchmark):
    table = run_benchmark(interface_times, "--inputs 1M --interfaces cli --rounds 1")
    assert "revert_volume, command line, ms" in table.samples


@pytest.mark.parametrize("outage", server_outage.OUTAGES)
def test_server_outage(check_benchmark, outage):
    check_benchmark(server_outage, f"--outage {outage} --outage-seconds 3 --rate 500")


@pytest.mark.parametrize("variant", ["", "--control-plane-down", "--survivor-burst --burst-factor 3"],
                         ids=["plain", "control_plane_down", "survivor_burst"])
def test_mass_freeze(check_benchmark, variant):
    check_benchmark(mass_freeze, f"{SMALL_SCENARIO} --freeze-seconds 4 --steady-seconds 1 {variant}")


@pytest.mark.parametrize("variant", ["--rounds 2", "--rounds 1 --slow-disks"], ids=["plain", "slow_disks"])
def test_fully_allocated_server_restarts(check_benchmark, variant):
    check_benchmark(server_restart, f"--volumes 3 --hosts 2 --disks 2 --rate 300 {variant}")


@pytest.mark.parametrize("variant", ["", "--peer-servers 1 --disk-bandwidth 50M"], ids=["plain", "limited"])
def test_resync_storm(check_benchmark, variant):
    check_benchmark(resync_storm, f"{SMALL_SCENARIO} --freeze-seconds 4 --steady-seconds 1 "
                                  f"--server-bandwidth 10M {variant}")


def test_upper_bound_of_the_busiest_second_includes_bytes_between_samples():
    transfer_times = (0.29, 1.21)  # Within one second, but no two samples within one second enclose both.
    samples = [Sample(time, time + 0.01, sum(time > other for other in transfer_times), 0)
               for time in (0.3 * index for index in range(10))]
    assert bound_busiest_second(samples, lambda sample: sample.request_bytes) == (1, 2)


def test_discard_of_an_empty_volume_on_slow_disks(check_benchmark):
    check_benchmark(large_discard, "--empty --volume-gib 1000 --disk-delay 10ms --rate 50")


def test_block_status_of_a_fragmented_volume(check_benchmark):
    check_benchmark(block_status, "--volume-mib 64 --extents 5000")


def test_overloaded_link_ejects_nothing(check_benchmark):
    check_benchmark(overload, "--bottlenecks server-link --loads depth16 --busy-volumes 2 --seconds 2")


def test_burst_causes_no_ejection(check_benchmark):
    check_benchmark(burst, f"{SMALL_SCENARIO} --burst-factor 3 --writes 1500 --idle-writes 8")


def test_burst_fails_on_a_stall_between_variants(run_benchmark, monkeypatch):
    def run_variant_after_stalls(scenario, name, arguments, run_variant=burst.run_variant):
        for server in ("server0", "server1", "server2"):
            scenario.cluster.run("fault", "freeze", server)
        wait_until(lambda: scenario.load.get_status()["max_outstanding_age_ms"] > MAX_GUEST_WAIT_MS)
        for server in scenario.peer_servers:
            scenario.cluster.run("fault", "clear", server)
        scenario.cluster.wait_until_ejected(["vol0"], "server0")
        scenario.cluster.run("fault", "clear", "server0")
        scenario.cluster.wait_until_healthy()
        return run_variant(scenario, name, arguments)

    monkeypatch.setattr(burst, "run_variant", run_variant_after_stalls)
    summary = run_benchmark(burst, f"{SMALL_SCENARIO} --burst-factor 1 --writes 10 --variants one-side")
    assert re.search("whole run: longest wait.*FAILED", str(summary))
    assert re.search("whole run: ejections.*FAILED", str(summary))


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


def test_full_volumes_measures_both_layouts(tmp_path):
    cases = ["cold-mix", "misaligned-write", "write-1m-sequential"]
    options = "--rounds 1 --seconds 0.5 --warm-up-seconds 0 --raw-seconds 0.2 --dense-mib 16 --spread-gib 1"
    table = full_volumes.run_benchmark(full_volumes.parse_arguments(
        [*options.split(), "--disks-per-server=2", f"--output-directory={tmp_path}", "--cases", *cases]))
    for case in cases:
        assert table.samples[f"{case}, share of raw"]["sidewinder"][0] > 0
        assert table.samples[f"{case}, device operations"]["sidewinder"][0] > 0


def test_bulk_copies_keep_the_data():
    table = bulk_copy.run_benchmark(bulk_copy.parse_arguments("--rounds 1 --data-mib 32 --sparse".split()))
    for case in ("import with nbdcopy", "import with qemu-img", "move"):
        assert table.samples[f"{case}, share of raw"]["current"][0] > 0


def test_cpu_cost_measures_the_build_and_the_floor():
    options = "--cases read-1 write-128 --interfaces nbd --rounds 1 --seconds 1 --warm-up-seconds 0".split()
    table = cpu_cost.run_benchmark(cpu_cost.parse_arguments([*options, "--disk-mib=512"]))
    for case in ("read-1", "write-128"):
        for column in ("current", "floor"):
            assert table.samples[f"{case}, nbd, k IOPS"][column][0] > 0


def test_volume_operations_keep_the_data():
    table = volume_operations.run_benchmark(
        volume_operations.parse_arguments("--rounds 1 --seconds 1 --data-mib 32".split()))
    assert table.samples["degraded 4 KiB writes, k IOPS"][volume_operations.COLUMN][0] > 0
