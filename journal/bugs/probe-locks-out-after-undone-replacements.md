# Undoing three replacements locked out idle clients and stopped workers

**Found by** an independent tester (a model) of the schedulers' addresses.

**Symptom.** Three replacements were undone one at a time. A stopped worker and an idle publisher then refused the schedulers at their first addresses, and `--schedulers` with those addresses did not help the worker. A regression of the [probe](client-follows-copy-at-former-address.md).

**Cause.** No learned address is announced any more. The flag equalled the token's list, so the stored record still applied.

**Fix, of the flag only.** The record says whether its list came from the token or the credentials (`is_default`, which v0.4.0 ignores). A list in `--schedulers` or `client.yaml` ignores such a record, as any other new list does. A flag that was already there must keep the learned addresses, and so must one beside a record of v0.4.0, which does not say.

**Open.** Without a new flag, `schedulers.json` must be deleted, as the error says. A copy that has taken all three first addresses gives the same announcement to the same files, and would acknowledge the source's changes, so the refusal stays. `TestIdleClientReachesSchedulersThatReturnedToTheirFirstAddresses`.

**Test.** `TestNewSchedulersFlagReplacesTheLearnedAddresses`.

An independent tester (a model) saw that a new `--schedulers` helps only while it is given, because the ignored record stays in the file, and not at all with a file of v0.4.0. Deleting the file remains the remedy.

**Superseded.** [The copy ID](../cluster-identity.md) has replaced this fix.
