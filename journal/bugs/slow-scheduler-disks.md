# Commands failed on slow scheduler disks

**Found by** the tests of slow disks, and an independent tester (a model) of the known issues.

**Symptom.** With 1.7 s for each fsync, `chunk put` ended with "cluster unavailable".

**Cause.** A commit takes up to eight fsyncs: two on the leader and two on a follower, each behind a running write. The client abandoned its attempts after 3, 6 and 12 s, and began at 3 s again for each of a put's calls. An election took twelve fsyncs.

**Fix.** Schedulers announce 16 times their disk latency in a response header, which the client adds to its timeouts. Waiting without a limit while probes are answered was rejected, because a stuck handler would hold the call. Votes are no longer stored, since every start abstains in the stored term: an election takes four fsyncs.

**Cost.** While disks are slow, a client takes longer to report an outage. At 1.7 s for each fsync, a put takes 55 to 60 s, or 78 to 85 s with an election.

**Tests.** `TestSchedulersWithVerySlowDisksCommitACommand`, `TestSchedulersWithSlowDisksPublishAndElect`.
