# Followers took the processors and the memory of other queries

**Found by** two independent testers (models): of the guards and limits, and of gateways.

**Symptom.** 15,000 followers that one large change woke left another client's query without an answer for 25 s. About 15,700 waiting requests over HTTP/2 made every other HTTP/2 query fail with `too_many_queries`.

**Cause.** A follower has no query slot, and each built and encoded its own answer. While it waited, it kept its part of the memory for requests.

**Fix.** Followers that need the same answer at once share it, and different answers are built on at most half of the processors. A waiting request moves to a memory limit of its own.

**Cost.** Up to 512 MiB more for waiting requests.

**Tests.** `TestWokenFollowersShareTheirAnswer`, `TestWaitingFollowersLeaveTheMemoryForRequests`.
