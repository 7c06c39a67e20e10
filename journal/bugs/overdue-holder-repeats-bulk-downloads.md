# An overdue holder repeated the downloads of a bulk change

**Symptom.** On a loaded machine, the fleet audit counted 27 downloads after `migration finish`, where 23 copies were missing.

**Cause.** That run kept no logs. Pausing one or more workers for 2 to 4 s gave 24 to 27 downloads, and 24 to 26 with v0.5.0. A trace of the planner showed two rules.

- A pending version did not count the complete copy of an overdue worker, at any priority. So one late report downloaded that worker's copies of a bulk change again, although only urgent work should react to it.
- A late download gets a duplicate. That is intended, but lateness is measured in cycles, and the audit's cycle of 100 ms makes a stall of about one second late.

**Fix.** An overdue holder of a bulk change delays the publication, and is replaced once it is suspect. The audit finishes the migration at the default cycle, and still requires the exact count. With both changes, 15 runs with pauses of up to 5 s had 23 downloads each.

**Limit.** A worker that stalls until it is suspect is still replaced, and fails the audit's count.

**Test.** `TestOverdueHolderDelaysABulkChangeWithoutADownload`.
