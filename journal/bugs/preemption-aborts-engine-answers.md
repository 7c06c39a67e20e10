# Preempted read-ahead aborted engine answers

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** With `require_agreement=false` and a nondeterministic engine, 2 to 4 of 100 steady readers got an aborted answer.
- **Cause:** A worker short of memory aborted a response that waited in read-ahead. The gateway then forwarded its buffered start, which no engine could repeat.
- **Fix:** Such an answer that has waited 500 ms, and exceeds 256 KiB, is requested again before its first byte. Workers preempt the longest stall, not the oldest response. Removing the read-ahead would have serialized queries with short answers.
- **Cost:** Long answers may be computed twice. A client that itself stalls a nondeterministic answer for 2 s, on a worker without free memory, can still get an explicit abort: otherwise idle clients could hold all engine memory.
- **Test:** `TestLongEngineAnswerIsRequestedAgainAfterWaitingUnread`.
