# Repairing damaged data

Before checksums, one flipped bit gave wrong reads, and a move could destroy the only good copy. With them the store names damaged
sectors, and the host must repair them, never copy them, and never retry them for ever.

## Decisions

Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| A read meets damage | Retry the whole range elsewhere: fails if each replica has a different bad sector | Split the read at the damage |
| Who repairs | Each finder: a hedged read or a copy would forget what it saw | One map per replica, fed by every reply, and one repairer |
| No replica can read a sector | Skip it: the copy would return zeroes | Store it as unreadable; comparisons treat equal damage as equal |
| Moving data without checksums | Refuse until a scrub: moves are what frees room for checksums | Read all sources, and wait where they differ |
| Adding checksums | A second background pass | The scrub, which the controller already schedules |
| A replica stays stale | One rule per cause | Under 4 MiB of progress in 30 s, for `rebuild_delay` |

## Results

`bench/corruption.py`, one run on tmpfs: 10,000 flips, 9,536 sectors repaired, none left damaged, 45 ejections, 194,407 checked
requests with no wrong read or error, and a longest wait of 507 ms. The other flips were never seen by a read.

That run passed while the store still had a bug that the simulator found in 8 of 4,000 seeds: write-back completed a partial block from
the disk, and reads then took those sectors from the cache unverified. The first guess, an extent that had lost its protected flag, was wrong.

The simulator's check without guest I/O found a rebuild that waited for ever for a dead in-sync disk to supply a sector that the live one
had lost. A 60 s timeout did not fix it, because the target was replaced as stuck after 30 s and the wait began again. It is now 20 s.

Losing the writes of both data and checksums on one disk was suspected in some wrong reads, and the simulator now damages only one
of the two in a run. Damaged checksums that are cached show only after a mount, and a scrub does not see them before.
