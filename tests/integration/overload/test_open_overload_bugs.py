"""Runs the disabled simulator tests that show open bugs of overloaded and slow replicas.

Unrelated changes shift a simulated figure, so each bound is about a quarter above it.
"""

import pytest

from case_helpers import known_bug, run_disabled_test

LONG_WAIT = r"Expected: \(.* / 1ms\) < \(2000\), actual: (?P<wait_ms>\d+) vs 2000(?: \d+)?"


def create_violation_pattern(violation):
    return rf'Expected equality of these values: world_.violation\(\) Which is: "{violation} \(at \S+ s\)" ""'


def create_rise_patterns(*work_kinds):
    return [rf"Failed {kind} rises from \S+ at \d+ IOPS to (?P<{kind}>\S+) at \d+ IOPS"
            for kind in work_kinds]


def create_case(program, test_name, *mark_arguments, **mark_options):
    return pytest.param(program, test_name, marks=known_bug(*mark_arguments, **mark_options),
                        id=test_name.partition("DISABLED_")[2])


OPEN_BUGS = [
    create_case("overload_test", "LossyLinkTest.DISABLED_LossOnBothPaths",
                "15% packet loss on both paths causes waits of over 2 s",
                LONG_WAIT, r".* load.GetBacklog\(\) Which is: (?P<backlog>\d+) 0U Which is: 0 seed \d+",
                wait_ms=(2000, 9500), backlog=(1, 2200)),
    create_case("overload_test", "DelayedLinkTest.DISABLED_BusyVolumeAtARoundTripOf150Ms",
                "the send window limits a busy volume on a path with a long round trip",
                LONG_WAIT, wait_ms=(2000, 5300)),
    create_case("overload_test", "ForeignQueueTest.DISABLED_HungWriteBesideASurvivorOfOverOneSecond",
                "a hung write waits twice the latency of a survivor that takes over 1 s",
                LONG_WAIT, wait_ms=(2000, 2700)),
    create_case("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnTwoDisks",
                "messages per request rise with the load on a device",
                *create_rise_patterns("messages", "message_kib"), messages=(0, 3.1), message_kib=(0, 29.5)),
    create_case("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnManyDisks",
                "probes, polls and messages per request rise with the load on a device that many disks share",
                *create_rise_patterns("probes", "polls", "hedges", "messages", "message_kib"),
                probes=(0, 0.4), polls=(0, 0.12), hedges=(0, 0.06), messages=(0, 2.5), message_kib=(0, 23)),
    create_case("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnASharedCpu",
                "goodput falls when guests overload a core that hosts and servers share",
                r"Failed goodput falls from \S+ at 1200 IOPS to (?P<goodput>\S+) at 4000 IOPS",
                *create_rise_patterns("polls", "hedges", "cpu_ms"),
                goodput=(700, 1200), polls=(0, 0.12), hedges=(0, 0.06), cpu_ms=(0, 1.4)),
    create_case("overload_test", "SaturationTest.DISABLED_ThawOnAnOverloadedDevice",
                "on a device at twice its capacity, resyncs take minutes and can eject a healthy replica",
                r"Failed heal takes (?P<heal_seconds>\d+) s",
                r"Failed false_ejection_count=(?P<ejection_count>\d+)",
                heal_seconds=(120, 600), ejection_count=(1, 2)),
    # It is a race, because any change of the random stream selects other failing seeds.
    create_case("overload_test", "LaggingServerTest.DISABLED_EqualSharedLimitsUnderLagInOtherSeeds",
                "random pauses of two saturated servers eject a healthy replica",
                r"Expected equality of these values: ejection_count Which is: (?P<count>\d+) 0 seed=\d+",
                count=(1, 3), is_race=True),
    create_case("replica_test", "BackgroundLimiterTest.DISABLED_DiskSlowsDownBetweenBandwidthChecks",
                "without disk_bandwidth, a resync exceeds 20% of a disk that slows down, for up to 2 s",
                r"Expected: \(\w+_window_.AddBytes.* <= \(window_limit\), actual: (?P<byte_count>\d+) vs \d+",
                byte_count=(0, 50_000_000)),
    create_case("replica_test", "DeviceModelTest.DISABLED_ProbeOfAnotherDiskHidesNoStepOfTheLatency",
                "a window takes a step of the latency for a queue if another disk's probe completes first",
                r"Value of: \S+IsSaturatedAfterAStepBesideAProbe\(\) Actual: true Expected: false"),
    create_case("replica_test", "MergeBudgetTest.DISABLED_ResyncHasPriorityOverMerge",
                "the merge of a deleted snapshot takes most of the budget from a resync of small blocks",
                r"Expected: \S+resync_bytes_total\(\)\) > .*, actual: (?P<resync_bytes>\d+) vs \d+",
                resync_bytes=(1_100_000, 16 << 20)),
    create_case("mirror_test",
                "DeepSnapshotScenario.DISABLED_ReadsThroughManyLayersStayWithinBackgroundLimit",
                "a scrub through 120 layers exceeds 20% of a disk of 100 MiB/s",
                create_violation_pattern(r"background limit: \w+ moved (?P<byte_count>\d+) bytes [^(]*"),
                # The violation stops the simulation, so the scrub has no result.
                r'C\+\+ exception with description "bad optional access" thrown in the test body.',
                byte_count=(20 << 20, 25 << 20)),
    create_case("mirror_test", "EjectionTest.DISABLED_HungWriteAfterTwoPausesIsEjectedInTime",
                "two pauses of a server count as a lack of CPU time, which delays an ejection",
                create_violation_pattern('wait over 2 s: [^"]*')),
    create_case("mirror_test", "EjectionRulesTest.DISABLED_LaggingSuspectIsEjectedInTime",
                "a lag of 100 ms postpones the ejection of a slow replica to 2.5 s",
                LONG_WAIT, wait_ms=(2000, 2500)),
    create_case("mirror_test", "DelayedAttachTest.DISABLED_ReplicaGoesSilentBesideASlowSurvivor",
                "after a host restart, a silent replica beside a survivor of 900 ms causes a wait of 2.8 s",
                LONG_WAIT, wait_ms=(2000, 3500)),
    create_case("mirror_test", "AttachTimeoutTest.DISABLED_OpenTakesSeveralSlowRoundTrips",
                "a guest waits over 2 s for an attach if the network delays each message by 300 ms",
                create_violation_pattern('wait over 2 s: [^"]*'),
                # The violation stops the simulation, so the write has no result.
                r"Expected equality of these values: request->status Which is: \(nullopt\) .*"),
    create_case("mirror_test",
                "UnlimitedMoveTest.DISABLED_GuestsWaitUnderTwoSecondsIfTheLinkCollapsesToOneMibPerSecond",
                "guests wait behind an unlimited move's copies if the host's link collapses",
                r"Expected: .* - start_time\) < \(2s\), actual: (?P<wait_ns>\d+)ns vs 2s",
                r'Value of: ListEjections\(\) Expected: is empty Actual: \{ "server\d: the disk makes '
                r'progress, but a write waited [^"]*" \}, whose size is 1',
                wait_ns=(2e9, 5e9)),
]


@pytest.mark.parametrize("program, test_name", OPEN_BUGS)
def test_simulated_case(program, test_name):
    run_disabled_test(program, test_name)
