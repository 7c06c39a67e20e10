# Downloads of an unreachable object kept all of origin_budget

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** One append from an origin that was down stopped all corrections from another. With `prefer_origin`, an outage stopped repairs too.
- **Cause:** Only stragglers released their share, and the same version took it again. `prefer_origin` excluded peers during an outage.
- **Fix:** Once all downloads of a pending version have stalled for six heartbeat intervals, it and its host are marked. It releases its share to a waiting version without that mark, and the host's versions take none while another host's wait. `prefer_origin` does not apply to a marked host. Leaving stalled downloads out of the sum was rejected, because the budget would be exceeded when the origin returns.
- **Cost:** A cancelled download loses its bytes. After an outage, a correction can wait for one transfer of a lower priority. Each `repair_delay`, the stalled host holds shares again for about six heartbeat intervals. Many failing objects can still starve a lower priority of the same host.
- **Test:** `TestOutageOfOneOriginBlocksNoChangeFromAnother`, `TestOriginOutageBlocksNoRepairUnderPreferOrigin`, `TestCorrectionPrecedesABackfillAfterAnOriginOutage`.
