# The base latency under pauses and after an overload

## Problem

[The new device model](device-model.md) had left three faults. `test_constant_latency_after_short_pauses` waited 3.6-4.2 s in about 5% of its runs. One case of the burst grid waited 2.2 s.
And the unit test `BatchesWithRisingLatencyAreAQueue` had been deleted, since the new window failed it.

**The grid had hidden how bad the second was.** It runs each case with one seed. With 20 seeds, a random latency of about 100 ms after an overload of 300 ms failed in 18, with waits of up to 7 s and up to 12 false ejections.

## Causes

**Pauses.** A trace of every 16th completion on real servers showed a base latency of 165-218 ms on a device of 300 ms. The model subtracted each wait for a CPU from an operation's latency, although the device works during a pause.
The lowest mean then became the base. Once the pauses ended, 300 ms looked like a queue. Or they lay just under the target, where the window neither grows nor tests anything, and the backlog stayed.

**After an overload.** The test for a queue compared the latency with that at the highest load, which was the overload's 190 ms. At a fifth of that load, 100 ms were "proof" of a queue for 2 s, which made it a standing one.
The window then fell to its minimum, where no drain can lower the load enough for a refutation.

## Changes

| Change | Gain by itself |
| --- | --- |
| A latency is a queue only if under five eighths of it would remain at no load, on the line through both samples. At 60% of the load that is the old threshold. | After an overload: from 18 of 20 failed seeds to none, at most 1.5 s. The square root of the load ratio left 2 of 20. |
| While the disk is not saturated, waits for a CPU count towards the base | 25 patterns of pauses: from at most 2.7 s to 1.5 s. Real processes, 36 alternating runs each, of an earlier form: at most 1.32 s before, and 1.17 s after. |
| Reordering is by how much an operation took longer than one that passed it, not by how much earlier it started | Writes of one batch start together, and had shown none. A long random latency after an overload: from 2.3 s to at most 1.8 s in 15 seeds. |
| A silence between operations that started together is no base latency | The deleted test passes with its old values. |
| A drain needs a queue at the head, and not only a long mean | One seed of that case fell from 2.0 to 1.6 s. Another still waits 1.99 s. |

The burst grid then passed 280 of 280. The disk cases of the matrix missed 3 of 144. Their 12 hardest missed 6 times in three seeds, and 5 times before.

The real test did not fail in those 72 runs, so they show only a shift. On cores that were overloaded as well, it had waited over 2 s in 7 of 48 runs, and those traces gave the diagnosis.
The simulator never waited over 1 s with pauses of 70 ms, nor with irregular ones. Regular pauses of about 100 ms in a certain phase reproduce the low base.

## What failed

`EqualSharedLimitsUnderLag` has four saturated disks behind one limit and random pauses. It is the opposite case, in which too high a base lengthens the queue. These are its seeds with a false ejection:

| Variant | Seeds |
| --- | --- |
| Waits for a CPU never count, as before | 1 of 60 |
| They always count | 7 of 40 |
| They always count, except in a step | 4 of 60 |
| **Shipped: they count while the disk is not saturated** | 2 of 60 |

- Deleting the state between a first proof and a standing queue gave the best bursts, at most 1.6 s. But four overload tests failed.
- A wrong guess: "The false ejections come from progress that is shared only above the base latency." Sharing all of it changed 8 of 40 to 7 of 40, so that was undone.
