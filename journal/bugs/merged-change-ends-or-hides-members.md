# A member of a merged change cancelled the others, or was visible without its bytes

**Found by** an independent tester (a model) of the issues on record.

**Symptom.** The upgrade from v0.3.0 merges dependent pending changes. Cancelling a correction then also cancelled another author's append, and a change that a later member had replaced reported `visible`.

**Cause.** Each member's ID stood for the merged change, and shared its outcome.

**Fix.** The leader refuses to cancel or supersede a member, and names the merged change. Only the last member, which nothing replaces, reports `visible`. The others report `superseded`, because the state does not record which of their chunks remained.

The conversion cannot change, since logs of v0.4.0 hold its digest. Refusing it while a chain is pending was rejected: a stopped cluster would have to go back to v0.3.0, and clusters that v0.4.0 converted would keep the fault.

**Cost.** A member cannot be cancelled alone, and `--wait` fails for an earlier one even if its chunks were published.

**Tests.** `TestMemberOfAChainCannotEndTheOthers`, `TestReplacedMemberOfAChainIsNotReportedAsVisible`, `TestRollingUpgradeFromTheLastRelease`.
