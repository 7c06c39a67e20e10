# `ReadRows` returned corrected-away rows without an error

**Found by** an independent tester (a model) of the inherited list of bugs.

**Symptom.** 160 of 160 calls to a cut-off gateway returned old rows, and up to 63 with a healthy gateway configured too.

**Cause.** `ReadRows` dropped the stale mark, and a rate limit let only one concurrent call try another gateway.

**Fix.** A stale response is a failed attempt. The call ends with `ErrStale`, or with `AllowStale` takes the newest stale response after it has tried every gateway.

**Cost.** By default, reads fail once the schedulers have been down for `grace_window`. With `AllowStale`, each then makes one request for each configured gateway, and waits for silent or older ones.

**Tests.** `TestStaleResponseIsAnErrorByDefault`, `TestConcurrentQueriesPreferAnyCurrentResponse`.
