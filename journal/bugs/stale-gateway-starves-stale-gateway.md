# One stale gateway starved the rare reads of another

- **Found by:** an independent tester (a model) of [an earlier fix](long-exempt-reads-starve-rare-reads.md), which caused it.
- **Symptom:** A stale gateway saturated a worker. Another read every 41 s without retries, and 1 of its 15 reads was served, instead of 12.
- **Cause:** Stale gateways share one name in the starvation guard, so no read counted as rare.
- **Fix:** A stale gateway's own first read in 30 s takes an unused exemption, unless a gateway that is not stale was refused in about the last 40 s. It is never early.
- **Rejected:** A turn for each rare stale gateway, or a revert: many such gateways would keep the reporting ones waiting until the worker is quarantined.
- **Check:** A model-written simulation ran both guards on 4,000 random patterns of stale load. Those without a served reporting read for 120 s fell from 12 to 4. One of the four is new (97 s became 125 s). The longest time stayed at 141 s.
- **Cost:** A reporting gateway can be refused where it would have taken the unused exemption.
- **Test:** `TestStaleGatewayStarvesNoRareReadOfAnother`, `TestRareReadsOfManyStaleGatewaysStarveNoReportingGateway`.
- **Open:** While a reporting gateway keeps being refused too, the rare stale read gets no exemption (`TestStaleAndReportingGatewaysStarveNoRareStaleRead`, expected to fail).

**Also open.** An independent tester (a model) of the fix showed that reads under 30 s apart still starve, because refused requests restart that period. Counting from the last served read was not tried. `TestStaleGatewayStarvesNoPeriodicReadOfAnother` is expected to fail.
