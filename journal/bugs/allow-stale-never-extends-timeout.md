# `--allow-stale` never extended its timeout

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** Without schedulers, a query whose first byte took longer than the first attempt's timeout failed with "set allow_stale=true".

**Cause.** A regression of the fix for stale gateways behind a load balancer. The client kept the first refusal if the request with `allow_stale` timed out, so the retry loop saw no timeout to double.

**Fix.** A timeout of that request is the result of the attempt.

**Test.** `TestTimeoutOfARequestWithAllowStaleIsDoubled`.
