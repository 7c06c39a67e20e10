# A large import never committed while the leader kept changing

**Found by** a tester (a model) that reproduced the known issues on real processes.

**Symptom.** With a leadership transfer every second, 9 of 9 atomic imports of 200,000 chunks failed.

**Cause.** Staged parts ended with the term, so each retry began again.

**Fix.** The scheduler that receives a large submission sends its log entries, one at a time, to whichever scheduler leads. Parts are numbered and outlive the term, and the last entry has a receipt, so each can be repeated. Resuming in the client's retry was rejected: sending and checking the request again can take a whole term. The same import now takes 3.5 s (one run).

**Cost.** The parts of a scheduler that crashes stay in memory for five minutes.

**Tests.** `TestLargeSubmissionSurvivesLeaderChanges`, `TestStagingOutlivesTermsUntilItExpires`.
