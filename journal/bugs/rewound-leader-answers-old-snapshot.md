# A rewound leader answers `snapshot` with an earlier number

**Found by** an independent tester (a model), in the final check of histories.

**Symptom.** All schedulers' disks and marks were set back across a visible correction. Until the leader had read the archive, `chunksched snapshot` printed 8, although a gateway had served 11. As a base, that number only gives a conflict. As `min_snapshot`, it demands too little.

**Cause.** `GetSnapshot` needs only a Raft barrier, and not the proof that the listings wait for. By reading, so does `ExplainChunk`.

**Not tried.** `driver.ReadProven` would close the gap. It adds a read of the archive to every publishing command, and changes what those do in an outage, which no tester could have checked before the release.

**Test.** `TestRewoundLeaderAnswersNoEarlierSnapshot` is expected to fail.

**Fixed since.** `GetSnapshot` now uses `driver.ReadProven`, and the test passes. Only `snapshot` and `--force` still call it, so other publishing commands pay nothing. In an outage, the committee's votes replace the read. `ExplainChunk` still needs no proof, because it is a diagnosis.
