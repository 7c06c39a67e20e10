# A few errors of the origin held or failed a correction of JSON Lines

**Found by** an independent tester (a model) of the fix in json-lines-compared-by-bytes.md.

**Symptom.** With 5% of 503s, or a limit of 8 concurrent requests, the correction of 6 MB was pending after 45 s.

**Cause.** The count of rows needed 128 consecutive successes, 16 at once. No request was retried.

**Fix.** The count retries each transient error, until no byte of the object has arrived for 2 s. Each error lowers its concurrency by one, down to one request.

**Tests.** `TestRowsAreComparedThroughAnOriginThatRefusesSomeRequests`, `TestCorrectionWaitsForARowCheckThatFailsRepeatedly`.
