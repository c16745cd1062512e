# Two wrong sectors damage their whole block (open)

**Found by** an audit of the promises that format 5 had weakened.

**Symptom.** Two wrong sectors make all eight of their block unreadable on that replica, and an unreadable checksum page 2 MiB. Format 4 lost only those sectors, and 512 KiB. An in-sync peer repairs both.

**Cause.** An entry has two sums. They can be solved for any pair of sectors, so they cannot tell which pair is wrong. Serving the other six would risk wrong data.

**Not fixed.** Locating two sectors takes four sums. That doubles the table and the log, which [format 5](../../format-5.md) shrank for its speed, and needs another conversion of every disk. Nothing was built.

**Test.** `test_two_wrong_sectors_damage_no_other_sector`, expected to fail.
