# A gateway of v0.3.0 forgets the holders that a recovery has missed

**Open** for a gateway that is left running: the manual now upgrades gateways before the schedulers, so that none meets a recovery. It gives `chunk_unavailable`, and no wrong answer. Upgrading the gateway ends it, and so does the holder's next contact with a scheduler, or a repair from the origin.

- **Symptom:** The schedulers recover from the archive while every holder of a version is cut off from them. A gateway of v0.3.0 reaches those holders, and still answers "it has no listed replica".
- **Cause:** The archive has no placement, so the first snapshot cannot list those copies. Gateways of this release keep them from their earlier snapshot, or [ask the absent workers](new-gateway-misses-absent-holders.md). A gateway of v0.3.0 replaces its snapshot, and tells the schedulers only its number.
- **Test:** `TestReleasedGatewayReadsFromAHolderThatMissedARecovery` is expected to fail.

The schedulers could change only what they send. None of these was built:

| option | why not |
| --- | --- |
| withhold the new epoch from such a gateway | It would serve replaced versions with status 200, which is worse than an error. |
| delay the first snapshot until every version has a holder | One lost worker would stop all corrections. |
| list every absent worker for each version without a holder | With a site of 600 workers absent, that is 600 replicas for each such chunk, in a second kind of snapshot with its own checksums. |
| list the holders that upgraded gateways remember | It needs such a gateway, and puts copies in the snapshot that no worker has reported. |

Upgraded workers now [enforce that gateway's lease](old-gateway-has-no-lease.md), which does not help here: the gateway is fresh, and sends no read that a node could answer or refuse.

**Since v0.6.0.** Schedulers now refuse that release, so its test is deleted. See [the upgrade rule](../upgrade-rule.md).
