# A copy of data directories announced its source's replaced scheduler

**Found by** an independent tester (a model) of the schedulers' addresses.

**Symptom.** A scheduler of the source was replaced at a new address, and the data directories were copied. While the copy's scheduler of that name had not started, the other two announced the source's address for it. Half of the copy's new gateways joined the source and served its rows. A copy at a former address passed the [probe](client-follows-copy-at-former-address.md), and acknowledged 10 of the source's 20 appends.

**Cause.** After a change of `--peers`, `newAddressBook` keeps the peer's last announcement as the baseline, to detect a further move. `getAdvertised` returned that baseline before any contact.

**Fix.** After such a change, the configured address is announced until the first contact with the peer. The flag is in memory only: the record is stored only after a contact, so a restart before one sets it again.

**Cost.** If `--peers` names a new proxy for a peer that has moved and is down, the proxy's address is announced until the peer returns, as for a peer that has not moved.

**Open.** If the copy gives the replaced scheduler's own former address to the scheduler of that name, that entry of `--peers` equals the stored one, and the move still applies. With that scheduler not started, 2 of 6 gateways joined the source; with all three started, none did. The record equals that of a restart of the source before its `--peers` is updated. Rejected without a build: dropping the move when another address has changed. The source would then lose a replaced peer, or announce its former address. `TestCopyWithAReplacedPeersFormerAddressDoesNotAdvertiseItsSource`.

**Test.** `TestCopiedAddressBookDoesNotAdvertiseAnAddressOfItsSource`.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
