# A client that had missed a replacement followed a copy

**Found by** the developer (a model) of [the probe of fallback addresses](client-follows-copy-at-former-address.md).

**Symptom.** A client has the addresses {A, B, C}, and was idle while A was replaced. A copy of the cluster then starts at {A, X, Y}. The client learns those addresses, and the copy acknowledges its changes.

**Cause.** The copy has its source's CA. Its announcement equals that of the source after a replacement of B and C, so the client cannot tell them apart.

**Fix.** The copy can. One bit of a new cluster ID says whether the cluster is a declared copy, and each request names the caller's current addresses in a header. A copy refuses a request if all of these hold:

- The caller has dialed an address that the copy announces, so it is not behind proxies.
- It lists no other address of the copy, so it has not merely missed one replacement there.
- It lists another address from `init`, which the copy finds in its credentials. A client of the copy that has missed two replacements lists none.

The refusal has the code `unavailable` and no announcement, so the client learns nothing and tries B and C. A cluster that is no copy refuses nothing, and v0.4.0 ignores the header.

**Rejected, without a build.**

- The client asks B and C whether they still announce A. That fails while both are down. It also has a mirror case: with the source at {A, X, Y} and a copy at {B, C, Z}, it leads the client from the source to the copy.
- A copy refuses a caller that shares two addresses with it. One replacement would then strand every client of a copy that has its source's addresses in another network.
- The client stores a cluster ID. It has none before its first call or in a read-only directory, and a fill changes the ID.

**Cost.** One header for each request. A copy that has had an address from `init` refuses its own clients that miss two replacements, until their `client.yaml` is updated. The error says so. An independent tester (a model) saw the same for join tokens, and for a cluster that a copy's backup has filled, which inherits the bit.

**Open.** A caller that has missed the replacement still follows in these cases:

- It calls before the copy is declared. Empty schedulers that wait for `restore --as-copy` are an ordinary new cluster. `TestClientThatMissedAReplacementDoesNotFollowAnUndeclaredCopy`.
- The copy has two of its addresses, or none of its other addresses is from `init`.
- It is of v0.4.0, or it is the control stream of a node. Neither sends the header.
- It lists the schedulers or calls `recover`, which precede the refusal. An independent tester (a model) saw `status` show the copy's schedulers while the source was down.

`TestCopiedCredentialsReachACopyAtAllFormerAddresses` has no fix in the client. The copy's administrator and the source's have identical files, and expect different clusters. The source receives the same request from both.

**Tests.** `TestClientThatMissedAReplacementDoesNotFollowACopy`, `TestClientThatMissedAReplacementReachesItsClusterBesideACopy`, `TestClientThatMissedTwoReplacementsReachesItsCluster`, `TestExpectsInitialCluster`, `TestOnlyCopiesHaveTheCopyFlag`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
