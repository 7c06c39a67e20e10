# A missed append ended the reads of a partitioned gateway

- **Found by:** an independent tester (a model) of the gateway, as a regression of [an earlier fix](minority-in-contact-hides-correction.md).
- **Symptom:** A gateway and most workers lost contact for `grace_window`, and a chunk was appended. The gateway became unready, and its reads from disconnected holders failed.
- **Cause:** The schedulers signed a missed change for any later change. They also forgot a deletion at a restart, once its version had expired, and then signed nothing.
- **Fix:** They sign if a version was removed after the gateway's snapshot. The stored `history_start` covers expired versions, so no format changes. For a snapshot of another epoch or of a lost commit, any change still counts, because an addition can fill the range of a discarded version.
- **Cost:** Such a gateway stays ready, and its answers, marked stale, lack the appended chunks, as in an outage of the schedulers.
- **Test:** `TestMissedAppendEndsNoRead`, `TestMissedRemovalIsProvenAfterItsExpiryAndARestart`, `TestMissedAdditionInTheRangeOfADiscardedVersionIsProven`. `TestChangeIsServedOnceGatewayAppliesIt` expected a signature for an append, and now expects it for a deletion.
- **Open:** A removal of any chunk still ends those reads (`TestMissedRemovalOfAnotherChunkEndsNoRead`, expected to fail). The proof would have to name the removed versions, which the routing snapshot keeps only for the retention. That was not attempted.
