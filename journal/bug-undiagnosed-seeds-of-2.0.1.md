# Ten of 200,000 seeds fail (open)

**Found by** `sidewinder-simulate --seed 12000000 --count 200000` at 7316b62, run in batches. No seed lost data or read wrong data. None was diagnosed, and no fix was tried.

| Failure | Seeds |
| --- | --- |
| A false ejection at an attach | 12022105, 12050714, 12072432, 12126939, 12180448 |
| A false ejection after a failed membership record | 12096643 |
| An attach waits for an unreadable block of the last writes | 12018814, 12177975 |
| An attach waits for a replica that its server no longer has | 12082757 |
| A volume stays stopped | 12080070 |
