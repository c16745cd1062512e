# Two tests failed in one of three full runs

**Found by** full runs of the suite. An independent tester found the first cause.

**`test_outdated_checksum_does_not_prove_a_stale_sector`** assumed that the host clears the write intent during a sleep of 7 s. After a stall it had not, so the resync could not pass the first 2 MiB.
The test now waits for the clear. With a pause of 6.7 s of the host or of server1, it failed in 2 of 2 runs before, and passed in 2 of 2 after. The case of release da9f91e passed all of them, and is unchanged.
A first attempt waited after the checkpoint, and still failed with a paused host: a clear is durable only with the next checkpoint.

**`test_goodput_holds_when_hosts_and_servers_overload_their_cpus`** pinned its cluster to the first two CPUs, on which `test_equally_starved_servers_eject_nothing` runs 48 busy loops.
Beside such loops, an attach failed with "etcd is unavailable", as in the full run. The cluster now uses the last two CPUs, and passed beside the loops. That is one run each.

**Cost.** The first test takes up to 10 s longer. No limit or workload has changed.
