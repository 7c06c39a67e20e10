# Clients stayed with a draining or stale gateway, or gave up at one

**Found by** two independent testers (models): of gateways, and of a user's journey.

**Symptom.** A follower polled a draining gateway 2,300 times a second. A gateway with `--serve-stale` held a follower for its whole `wait`. Behind a load balancer, one stale gateway failed half of the queries after 20 ms.

**Cause.** A draining gateway answered each new poll with an empty feed. A follower waited again after the lease had ended. The client took a URL for one gateway, and dropped it after one stale response.

**Fix.** A draining gateway refuses a new wait with `not_ready`. A wait ends when the gateway turns stale, and package `client` sends `allow_stale=false` with it. A stale response is retried like any other 503.

**Cost.** If all gateways are stale, a query fails after the retry timeout, not at once.

**Tests.** `TestDrainingGatewayRefusesANewWait`, `TestGatewayThatServesStaleAnswersReleasesItsFollowers`, `TestFollowerDoesNotWaitOnAStaleGateway`, `TestStaleGatewayBehindALoadBalancerIsRetried`.
