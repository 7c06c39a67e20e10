# A move in a changed manifest undid a later move

**Found by** a developer (a model), as the remainder of `changed-manifest-misses-marker.md`.

**Symptom.** An import that altered only a chunk's URL or format failed in an outage. The chunk was moved elsewhere. The rerun's manifest had gained a record, and replaced the later URL.

**Cause.** Markers and schedulers identified a record by its range and SHA-256, which every move of a chunk shares, so that beginning was ignored for a move.

**Fix.** A marker has a second hash for each record, with the URL and format. If it matches, the client sends both, and the schedulers store an object beginning. They also store one for a move that they skip or refuse.

Attempts to break the fix found four related faults, which are fixed too:

- A new move took the date of any failed import of its bytes.
- New bytes that a second command published under another URL had the failed import's date, so the transit times of two calls decided whether the rerun replaced that URL. It is now refused or skipped.
- After an in-place restore, a skipped move counted as of its skip, and its repetition was applied.
- A second restore dropped every discarded beginning without a sequence, because the test for a rewound beginning also matched the discarded entry itself.

**Cost.** A marker has 16 bytes for each record instead of 8. After a failure, one commit for each 1,000 shared records or 128 KiB of URLs, and a third tombstone for each record. A move to the URL of an abandoned import counts as its rerun, in any manifest.

**Tests.** `TestMoveInAChangedManifestKeepsALaterMove`, `TestRerunOfAMoveWithAChangedManifestKeepsALaterMove`, `TestSharedRecordHasAURLOnlyIfThatIsUnchanged`, and those of `move_order_test.go`.
