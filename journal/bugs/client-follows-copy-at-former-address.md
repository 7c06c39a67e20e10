# A client followed a copy at a replaced scheduler's former address

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A scheduler was replaced at a new address, and a copy of the cluster then used the former one. After one crash of the source's leader, the source's client reached the copy and stored its addresses. Every later put was acknowledged by the copy.

**Cause.** Configured addresses stay as fallbacks, because a scheduler may advertise an address that only its peers reach. A copy has its source's CA, so TLS accepted it. Nodes use the same list. Nothing checked the cluster of a file origin's revocation polls or of a renewal, and a worker without chunks accepts any cluster ID.

**Fix.** Before each request or connection to a fallback address, `List.CheckAddress` asks that scheduler for its announcement, which must contain a current address. A scheduler with an address for its peers passes, as does one whose replacement was undone. The rule stores nothing and uses no cluster ID, so it applies to the schedulers and files of v0.4.0, and to a fill. Schedulers answer the probe before they are ready, for `status` and `recover`. It has a path of its own, so that nobody learns addresses from such a scheduler.

**Rejected, without a build.**

- Dropping a configured address that is no longer announced strands the clients of a scheduler that changes only its advertised address.
- A stored cluster ID changes with a fill, and v0.4.0 neither announces nor stores one.

**Cost.** One round trip for each use of a fallback address. A scheduler of v0.4.0 is not used there until it is ready. If no address that the caller last heard of is announced any more, `schedulers.json` must be deleted, and the error says so: see [addresses for peers](probe-locks-out-peer-network.md) and [undone replacements](probe-locks-out-after-undone-replacements.md).

**Open.** Both cases have the same files and the same announcement as a legitimate one.

- A client or node that has not stored the replacement (it was idle, or its directory is read-only) has the former address as a current one. [A copy now refuses most of these clients](idle-client-follows-copy.md).
- If a copy takes all three configured addresses, its administrator's files equal the source's, whose `schedulers.json` leads to the source. `TestCopiedCredentialsReachACopyAtAllFormerAddresses`.

**Tests.** `TestClientDoesNotFollowACopyAtAFormerAddress`, `TestFallbackAddressAnswersBeforeItsSchedulerIsReady`, `TestTransportSendsNoRequestToAnotherClusterAtAFallbackAddress`, `TestNodeDialsAFallbackAddressOnlyForItsOwnCluster`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
