# Admitting requests by completions

## Problem

100 hosts and two servers share two CPUs, and guests offer 40,000 IOPS. Each connection could hold 8,192 requests, whatever the completion rate. The hosts spent the CPUs on admitting requests,
the servers starved, and the completed rate fell below that of a lighter load. The simulator's case `work-cpu` shows the same: 1,126 IOPS of 1,200 offered, and 15 of 4,000.

## Choice

`BlockDevice::IsBacklogged` is the one question that both front ends and the simulator's load ask. `AdmissionWindow` answers it for a volume. A connection may always have one request, so that its own completion
wakes it, and a tool is not starved by the guest.

The bound applies only while **every** in-sync replica has a queue outside its device.

- Beside a replica without a queue, a bound would cap each write's wait at about 1 s. Nothing would then be ejected, while the guest's own queue grew without limit.
- Time at the device must not count. After a step from 1 ms to 900 ms, a bound of one second's completions would grow by a ninth per second.

## Options

Simulator: completed IOPS of 4,000 offered, seed 1 unless there are three figures. Real processes: of 40,000 offered, one run each, beside builds that took 5-8% of the two CPUs.

| Signal; minimum, period, doubling interval | Simulator | Real processes |
| --- | --- | --- |
| No bound | 15 | 5,618 |
| The servers' reported lag; 32, 1 s, lifted at once | 15 | |
| That, or 100 ms of silence; 32, 1 s, lifted at once | 174 | 18,002 |
| 32, 1 s, 200 ms | 944 | |
| 16, 500 ms, 200 ms | 334 | |
| 8, 250 ms, 200 ms | 316 | |
| 16, 500 ms, 500 ms | 1,051 | |
| 32, 500 ms, 500 ms | | 15,859, and one ejection |
| 32, 500 ms, 1 s | 1,271; 340; 526 | 12,307 |
| 32, 1 s, 500 ms | 740; 363; 514 | |
| **32, 1 s, 1 s** | 1,276; 343; 530 | |
| A fixed depth of 16, which no busy volume could accept | 1,190 | |

With the choice, the burst grid passed 280 of 280 cases and the overload matrix 323 of 324, as before.

## Wrong guesses

- **"A starved server reports its lag."** It sends nothing at all, so silence has to count too.
- **"On and off is enough."** One reply opened the gate, and the guest's whole queue came through it.
- **"The constants are the rest."** Seeds 2 and 3 fail with all of them. There, one server keeps up for some volumes while the other starves. Those volumes were never bounded, and had up to 3,200 requests outstanding.

## A bound beside one backlogged replica

After the new device model, `work-cpu` completed 790-828 IOPS in five seeds, of a capacity of 1,140. So the collapse of seeds 2 and 3 was gone, and so was the good result of seed 1.

| The bound applies if any in-sync replica has a queue | Completed IOPS, five seeds |
| --- | --- |
| With the completions of 1 s | 827-924 |
| With those of 1.5 s | 792-906 |

With 1 s or 2 s, `thaw-overload` did not heal either. That is too little gain for a bound that can keep a write younger than the 1.3 s at which a slow replica is ejected, so it was not shipped.
A tight bound would need the guest's own wait to count as a write's age.
