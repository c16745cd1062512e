# One unreadable block restarted the check of a new disk for ever

**Found by** an independent model tester of the store, as a lead.

**Symptom.** The server read a new disk up to its bad block, failed, and began again. The error named only a range of 4 MiB. A server whose only disk it was exited.

**Cause.** A read error ended [the check](foreign-data-formatted.md), and the next mount knew nothing of it. Also, nothing read the header again after a check of hours, so an image that an operator had begun to copy onto the disk could be formatted.

**Fix.** The check narrows an error down to its block, reports that block and what to do, and retries only it, at intervals that grow to 60 s. It does not skip the block, which may hold foreign data. It starts again only if the whole device fails. At its end it requires that the header is still zero.

`server show` also called a disk `failed` during its check, and now says `checking`.

**Test.** `test_check_of_a_blank_disk_waits_at_an_unreadable_block` and `test_long_check_of_a_new_device_is_reported_and_delays_nothing` in tests/integration/disks/test_media_faults.py.
