# One flipped bit in raft.db lost an acknowledged change

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** A follower with a flipped bit in an entry's type or term started, and skipped that entry.

**Cause.** The checksum covered neither field, nor no-ops, the membership, the term or the history ID. Flipping every bit of the file showed more: a lowered element count, a damaged meta page, or a page number that selects an older copy of its page each left a valid, shorter log.

**Fix.** Every stored entry has a checksum of all fields. It is in `AppendedAt`, because older followers demand exactly 21 bytes of `Extensions`. Entries of older releases are checked by structure: a term begins with its only no-op, which has no data.

Each transaction stores a checksum of the last entry, or of all values, as its bucket's sequence number. raft-boltdb hides its transactions, so `database.go` replaces it, with the same layout. Wrong guess: that checks of the page tree would do. The older copy of a page is valid in every way.

A damaged meta page counts as an old disk, because a power loss can cause it.

**Cost.** One more CRC for each write and read of an entry; not measured. Until its first start with this release, a file has no bucket checksums.

**Tests.** `TestFlippedBitIsDetectedOrHarmless` flips one bit of each byte outside the zero padding, in every file. With `-every-bit`, 29,534 of 93,936 flips were detected, and the others changed nothing that is read. `TestDamagedEntryOfAnEarlierReleaseIsRefused`.
