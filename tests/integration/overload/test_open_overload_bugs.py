"""Runs the disabled simulator tests that show open bugs of overloaded and slow replicas."""

import pytest

from case_helpers import known_bug, run_disabled_test

OPEN_BUGS = [
    ("overload_test", "LossyLinkTest.DISABLED_LossOnBothPaths",
     "15% packet loss on both paths causes waits of over 2 s"),
    ("overload_test", "DelayedLinkTest.DISABLED_BusyVolumeAtARoundTripOf150Ms",
     "the send window limits a busy volume on a path with a long round trip"),
    ("overload_test", "ForeignQueueTest.DISABLED_HungWriteBesideASurvivorOfOverOneSecond",
     "a hung write waits twice the latency of a survivor that takes over 1 s"),
    ("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnTwoDisks",
     "messages per request rise with the load on a device"),
    ("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnManyDisks",
     "probes, polls and hedges per request rise with the load on a device that many disks share"),
    ("overload_test", "SaturationTest.DISABLED_WorkUnderRisingLoadOnASharedCpu",
     "goodput collapses when guests overload a core that hosts and servers share"),
    ("replica_test", "BackgroundLimiterTest.DISABLED_DiskSlowsDownBetweenBandwidthChecks",
     "without disk_bandwidth, a resync exceeds 20% of a disk that slows down suddenly, for up to 2 s"),
    ("replica_test", "DeviceModelTest.DISABLED_ProbeOfAnotherDiskHidesNoStepOfTheLatency",
     "a window takes a step of the latency for a queue if another disk's probe completes first"),
    ("replica_test", "MergeBudgetTest.DISABLED_ResyncHasPriorityOverMerge",
     "the merge of a deleted snapshot takes most of the budget from a resync of small blocks"),
    ("mirror_test", "DeepSnapshotScenario.DISABLED_ReadsThroughManyLayersStayWithinBackgroundLimit",
     "a scrub through 120 layers exceeds 20% of a disk of 100 MiB/s"),
    ("mirror_test", "EjectionTest.DISABLED_HungWriteAfterTwoPausesIsEjectedInTime",
     "two pauses of a server count as a lack of CPU time, which delays the ejection for a hung write"),
    ("mirror_test", "DelayedAttachTest.DISABLED_ReplicaGoesSilentBesideASlowSurvivor",
     "after a host restart, a silent replica beside a survivor of 900 ms causes a wait of 2.8 s"),
    ("mirror_test", "AttachTimeoutTest.DISABLED_OpenTakesSeveralSlowRoundTrips",
     "while a guest waits, an attach ejects a replica whose handshake and open take over 1 s together"),
]


@pytest.mark.parametrize("program, test_name", [
    pytest.param(program, test_name, marks=known_bug(reason), id=test_name.partition("DISABLED_")[2])
    for program, test_name, reason in OPEN_BUGS])
def test_simulated_case(program, test_name):
    run_disabled_test(program, test_name)
