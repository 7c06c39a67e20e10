# A filled copy overwrote or redirected the original's archive

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A copy that restarted without `--archive` wrote its catalog, or a pointer to it, into the original's archive. The original then recovered the copy's catalog.

**Cause.** A move and a redirection compared only the cluster ID, the epoch and the sequence.

**Fix.** Both need the other head to name most of these schedulers' addresses. A move may also return to an archive that points to the present one.

**Cost.** An outdated archive from before the replacement of two schedulers gets no pointer, so a recovery beside it needs `--archive`.

**Tests.** `TestMoveRefusesTheArchiveOfAnotherHistory`, `TestCopyDoesNotRedirectTheArchiveInItsSecondOrigin`, `TestReplacedSchedulersMoveBackToTheArchiveThatPointsToTheirs`.
