# A rewind reused snapshot numbers

**Found by** an independent tester (a model) of the archive.

**Symptom.** The schedulers' machines were rewound while the nodes restarted. A gateway went from snapshot 38 to 8, and a job with the base 38 overwrote a correction.

**Cause.** Commits that change only the placement have no record, so the archive could not show their loss.

**Fix.** The leader commits an empty record in each heartbeat interval in which the number has advanced. A rewound leader finds it in the archive, or in a worker's proof, and recovers into a new epoch.

While the archive lacks records, as in its outage, the periodic proof also has the snapshot number, which one worker's disk then suffices to reveal.

**What no fix can do.** A rewind remains unnoticed if it loses less than one interval, and every gateway and most workers restart too. No surviving state then differs from a history without those commits. A reservation of numbers does not help, because the rewind restores it, and a clock does not either, because the rewind restores that too. Only a durable write outside the schedulers before each commit would, which puts every cycle behind the archive or a volunteer's disk, and stops repairs when those fail.

A new epoch after every restart of most workers would not help either. The rewound leader commits, and so issues the numbers again, before it can see a restart, and the next recovery keeps those numbers as valid. It would also let one worker of a small cluster use up the epochs.

**Cost.** Up to one write to the archive, and two of each worker's state file, in each heartbeat interval of a cluster whose placement changes. Checkpoints of the archive follow that rate.

**Tests.** `TestNumbersWithoutARecordReachTheArchiveWithinAHeartbeat`, `TestRewindWithinAnOutageOfTheArchiveReusesNoNumber`. `TestRewindWithinAHeartbeatReusesNoNumber` is an expected failure.
