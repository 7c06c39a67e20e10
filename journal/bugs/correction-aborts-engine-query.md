# A correction aborted an engine query

- **Found by:** the history check, seven times in 100 s without a fault.
- **Symptom:** An engine query over several chunks was aborted with "replicas at only 0 known operators".
- **Cause:** It sent its first chunk, and then waited for the join of a later one. A correction cancelled that join, and a query cannot restart after its first byte.
- **Fix:** The query waits for the whole copies of its entire range before its first byte.
- **Cost:** Its first byte waits for the slowest join in its range.
- **Test:** `TestEngineQueryRestartsIfALaterChunkIsReplacedBeforeItsJoin`.
