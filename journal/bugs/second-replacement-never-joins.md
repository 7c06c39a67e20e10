# The second replacement of a scheduler never joined

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A replaced scheduler was lost again, and the leader restarted with the updated `--peers` while it was down. Its next replacement, at a third address, never became ready.

**Cause.** A change of `--peers` discarded the peer's address record. The replacement's announcement then counted as the address behind a proxy, and was never dialed.

**Fix.** The last announced address stays as the baseline if it was a move, or if it is the new configured address. The configured address is still dialed first.

Keeping the baseline in every case was rejected. A cluster whose addresses and proxies all change at once could bypass its new proxies, and would give clients a former address. So a peer that gets a new proxy and then moves, both before any contact, still needs a correct `--peers`.

**Cost.** None. The record's format is unchanged.

**Test.** `TestAddressBookFollowsAMoveAfterThePeersWereUpdated`.
