# A misdirected checksum page with partly marked blocks zeroed saved data

**Found by** the developers, as a remainder of [unversioned-page-trusted.md](unversioned-page-trusted.md).

**Symptom.** A page of format 2 or 3 was replaced by another page whose blocks had only some words of a marker. The sectors of those words read as zeroes.

**Cause.** A page sector without a stamp was rejected only for a whole marker, since one in 2^30 old checksums equals a single word.

**Fix.** In such a sector, a block with a word of a marker is decoded as the entry that its eight words combine to. That verifies genuine old data, and marks nothing.

**Cost.** About eight blocks of a full 4.6 TB disk get the entry of format 5 before their conversion.

**Test.** `Format3PageTest.MisdirectedPageOfPartlyMarkedBlocksDoesNotZeroData` and `Format3PageTest.ChecksumThatEqualsAWordOfAMarkerStillVerifiesItsBlock`.
