# A paused node of a test exited with status 0

**Found by** the history check, and explained by an independent tester (a model).

**Cause.** The tests' nodes shared the process group of `go test`. When the shell that had started it exited, the kernel sent SIGHUP to the paused members of that orphaned group, and a node takes SIGHUP as an orderly stop.

**Fix.** Every harness starts its nodes with `childprocess.NewAttributes`, as `dev` already did.

**Test.** `TestStartedProcessHasItsOwnProcessGroup`.
