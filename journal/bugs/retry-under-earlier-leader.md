# A retried submission undid a correction under a leader of an earlier release

**Found by** a developer (a model), as the remainder of `stalled-first-run-under-earlier-leader.md`.

**Symptom.** A submission failed in a failover, its range was corrected, and the client's retry replaced the correction.

**Cause.** The client checked for later changes once. The call that dates the beginning, and all attempts, followed that check, and each could last the retry timeout.

**Fix.** The check precedes every attempt. Its dry run has the submission's idempotency keys, so a committed attempt, or part of a batch, is no later change. An attempt may still be in transit, so a refused retry gives `ErrUnavailable`, and keeps the marker.

It was also run against clusters of b376605 and 673dc45, with a put and a deletion whose first request or response was lost, with and without a correction. Only the lost request with a correction was refused.

**Cost.** During an upgrade, one or more further calls for each attempt, and an outage can last two retry timeouts before the command fails. Under b376605, a concurrent change of other keys can refuse the retry of a correction.

**Open.**

- A correction during the transit of one attempt: `TestSubmissionInTransitKeepsACorrectionUnderAnEarlierLeader`. The only condition that an earlier leader accepts is `expected_versions`. Setting it implicitly was rejected without a trial: it disables that leader's check of outdated chunks, and an import that skips chunks cannot name its removals.
- `TestSlowFirstCallKeepsACorrectionWithoutATime`. b376605 gives a change no time or age, so one just before the command's start and one just after it give the same answers. With a limit of 0.5 s instead of 5 s, the test still failed. With no trust in the first call it passed, but an ordinary correction was refused (`TestStalledFirstRunKeepsALaterCorrectionUnderAReleasedLeader`), so every correction would need `--force`.

**Tests.** `TestRetriedSubmissionKeepsACorrectionUnderAnEarlierLeader`, `TestRefusedRetryHasAnUnknownOutcomeAndKeepsItsMarker`, `TestCommittedAttemptRefusesNoRetryUnderAnEarlierLeader`.
