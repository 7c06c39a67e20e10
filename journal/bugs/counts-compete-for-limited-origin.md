# A dry run through an origin with a limit of requests did not end

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** Eight corrections of 40 MB, through an origin that serves two requests at a time, had read 962 MB after 200 s without a verdict. They now take 356 MB and 78 s.

**Cause.** A count gave up after waiting 30 s for other counts. Other schedulers repeated overdue counts, and competed for the same slots. A repeated call first waited for its probe of one byte, and meanwhile its running count was cancelled as idle.

**Fix.** A count waits up to 10 minutes while its host delivers to others. No peer repeats a count while the host both serves and refuses requests. The probe follows a running count, and an idle count lives for a minute. At most four requests to a host start at once, each for up to 25 ms, which restores the bound on refusals that the exact counts had dropped.

**Cost.** At a latency above 25 ms, at most 160 such requests start per second and host.

**Tests.** `TestCountsWaitForLongCountsAtAnOriginThatLimitsItsRequests`, `TestCountsOfManyObjectsShareTheLimitOfTheirHost`.
