# A former or abandoned archive replaced the running history

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a backup had filled a cluster, or an upgrade was undone and repeated, `--archive` returned to the former store. The schedulers recovered from it, and lost acknowledged changes and revocations.

**Cause.** Any head with a higher sequence proved lost commits, even in an earlier epoch, or in the target of a move.

**Fix.** A longer head of an earlier epoch is refused as damaged, by the leader and by a recovery with a disk. The target of a move is refused, with the remedy in `status`, if it has anything that the catalog lacks. Only the catalog's own archive, or the end of its pointer, starts a recovery.

**Cost.** Schedulers that were rewound to before a move that left no pointer now wait for their operator.

**Tests.** `TestLongerArchiveOfAnEarlierEpochProvesNoLostCommits`, `TestMoveRefusesTheArchiveOfAnotherHistory`.
