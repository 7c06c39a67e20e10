# Gateways without a site got no replica after a link failed

- **Found by:** a developer (a model), as the remainder of [an earlier fix](site-link-condemns-both-sites.md).
- **Symptom:** Their reads of a chunk whose holders were all beyond the link failed until it returned.
- **Cause:** Only a site's quota could place the extra replica.
- **Fix:** Such gateways share one set of unreachable workers, and the extra replica goes to a worker outside it. If that worker proves unreachable too, another follows, up to twice the floor in all.
- **Cost:** Reads fail until the download ends. Several failed links at once narrow the choice of workers for all those gateways.
- **Test:** `TestChunkBeyondAFailedLinkGetsAReplicaForGatewaysWithoutASite`, `TestExtraReplicaForGatewaysWithoutASiteIsReachableAndTemporary`.
