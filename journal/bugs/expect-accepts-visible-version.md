# `--expect` passed although its version stayed visible

**Found by** an independent tester (a model) of publishing.

**Symptom.** `chunk delete --expect V` of a mistyped, empty range exited 0. Also, `--expect 0` refused a grown manifest that removed nothing.

**Cause.** Every unchanged request counted as a rerun, and the comparison used the matched versions, not the removed ones.

**Fix.** An unchanged request is exempt only if no expected version is live outside its keys. The removed versions satisfy the expectation too. A request that equals a pending change gets the same check.

**Tests.** `TestExpectedVersionsAreThoseThatTheRequestRemoves`.
