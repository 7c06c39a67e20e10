# A graceful restart of an idle gateway delayed `worker leave`

**Found by** an independent tester (a model) of the retention's fixes. No release had the bug.

**Symptom.** With a retention of 20 s, `worker leave` took 37 s instead of 22 s if a gateway got SIGTERM meanwhile.

**Cause.** The leader [keeps a silent gateway's last report](exact-snapshot-outlasts-its-copies.md) for a retention, and could not tell a gateway that had exited from one that is cut off.

**Fix.** After its last query, a gateway that knows a replaced version reports that no snapshot is readable (`Router.ReleaseHistory`). The leader is unchanged.

**Cost.** The shutdown waits for the acknowledgement, for at most 1 s.

**Limit.** A gateway that is killed, or whose last report is lost, still delays those deletions by up to one retention. It may be running queries, for all that the leader knows.

**Test.** `TestStoppedGatewayReportsNoReadableSnapshot`.
