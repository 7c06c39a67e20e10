# A few errors of the origin held or failed a correction of JSON Lines

**Found by** an independent tester (a model) of the fix in json-lines-compared-by-bytes.md.

**Symptom.** With 5% of 503s, or a limit of 8 concurrent requests, the correction of 6 MB was pending after 45 s.

**Cause.** The count of rows needed 128 consecutive successes, 16 at once. No request was retried.

**Fix.** The count retries each transient error for up to 30 s, or until the host has answered nothing for 2 s. All counts of a scheduler share a limit of 64 requests to a host. Each error lowers it by one, and eight successes raise it again.

**Failed attempt.** With a limit for each object, a repartition of 32 chunks overloaded an origin that allows 8 requests: 78% were refused, the replaced objects seemed unavailable, and a tenth of the rows passed the guard.

**Tests.** `TestRowsAreComparedThroughAnOriginThatRefusesSomeRequests`, `TestCountsOfManyObjectsShareTheLimitOfTheirHost`, `TestCorrectionWaitsForARowCheckThatFailsRepeatedly`.
