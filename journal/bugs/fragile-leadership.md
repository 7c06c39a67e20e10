# A pause of 250 ms ended a healthy leader's term

**Found by** tests that failed now and then on busy machines, and had been eased for it.

**Symptom.** A large import, or a wait for a core, caused an election, which failed the calls in progress. With slow disks, a second election could follow the first.

**Cause.** One timeout of 250 ms served for the lease and for detecting a lost leader. The library demands a lease no longer than the followers' timeout.

**Fix.** The library gets 1 s, and `election.go` makes the pre-vote. A follower asks for one after 1 s of silence, or after 250 ms if a later status query shows that the leader has ended. Nobody grants one while an election runs. Raising only the library's timeout was rejected: each failover would take 1 to 3 s. Reads use barriers, so the longer lease risks no stale answer.

**Cost.** After a leader is paused, a command commits in 1.56 s, not 1.20 s. After a kill it takes 0.30 s, not 0.60 s. These are medians of ten on a busy machine; the earlier ones are from the documentation.

**Tests.** `TestLeaderSurvivesShortSilences`, `TestEndedLeaderIsReplacedBeforeItsLeaseExpires`. The eased tests run in parallel and at the default heartbeat again.
