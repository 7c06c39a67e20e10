# The history check excused failed reads by unrelated faults

**Found by** an independent tester (a model) of the eased tests: a planted failure beside a healthy holder passed.

**Cause.** The record did not say who held a chunk. So any three faulty workers excused a read, two an engine query, and almost any fault one without agreement. Any fault of a scheduler excused `stale_snapshot`.

**Fix.** Scanners record each gateway's listings, and the whole copies on the disks. A failure is excused only by faults of the holders of a chunk that the read covers, or of its own gateway. `stale_snapshot` needs a fault that began at least half of `grace_window` earlier. Half of the clusters limit every third worker's uplink, to 1 Mbit/s or, with rewrites, 8 Mbit/s. Each cluster with rewrites must have answered an engine query of a chunk in parts.

**What it found.** The former rule had hidden [joins that stalled](join-is-unassigned-or-cancelled.md).

**Limits.** The check cannot see a lease itself, so any fault of a scheduler that has lasted that long counts. Without agreement, a fault of any gateway may break a tunnel, which excuses a query after a holder's false bytes, or after its last byte.

**Test.** `TestExcusesOfFailedReadsHideNoViolation` plants a violation beside each excuse.
