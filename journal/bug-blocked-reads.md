# An idle gateway refused a healthy read behind blocked ones

- **Found by:** an independent tester (a model) of the fixes to credentials and admission.
- **Symptom:** After 200 reads of a chunk with paused holders, the same client's healthy read got `gateway_overloaded`. 673dc45 served it after 8.4 s.
- **Cause:** a8b0061 lowered the limit's growth in an outage from 20 to 5 queries a second.
- **Fix:** That part is reverted, with its test `TestLongOutageStartsFewQueries`. The read takes 8.4 s again.
- **Cost:** More handshakes when an outage ends, as in 673dc45. The open-loop scenarios were not repeated.
- **Test:** `TestHealthyQueryBehindBlockedQueriesIsAdmitted`. **Open** above about 300 blocked reads: `TestHealthyQueryBehindManyBlockedQueriesIsAdmitted`.
