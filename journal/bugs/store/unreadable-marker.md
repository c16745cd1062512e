# A read error of a marker discarded its journal segment

**Found by** an independent model tester of the store.

**Symptom.** A segment's first batch was in flight at a crash, a later one was acknowledged, and the marker was briefly unreadable. The mount skipped the segment, and a last copy stalled as rolled back.

**Cause.** The mount took a readable first block without the epoch for proof that the segment was unused. Batches complete in any order.

**Fix.** The mount scans the segment of an unreadable marker, and takes the epoch from its batches. Waiting would have delayed every mount of a disk with one bad, unused marker.

**Cost.** One read of a segment per unreadable marker.

**Test.** `MountEvidenceTest.SegmentWithAnUnreadableMarkerAndAnUnwrittenFirstBatchIsReplayed`.
