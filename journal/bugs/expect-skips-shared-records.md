# With `--expect`, a changed manifest undid a later deletion

**Found by** an independent tester (a model) of the clients.

**Symptom.** An outage failed an import with `--expect`. Its rerun with another record undid a later deletion, revert or forced put.

**Cause.** The client sent the beginnings of shared records only without an expectation.

**Fix.** It sends them unless the command is forced. The schedulers still permit an outdated chunk in place of a later version that is expected.

**Cost.** One more log entry for each 1,000 shared records of such a rerun.

**Test.** `TestChangedManifestWithAnExpectationKeepsALaterDeletion`.
