# A cluster is its CA and its copy ID

## Problem

A copy of a cluster has its source's CA, so TLS cannot tell them apart. v0.5.0 did that by addresses: a probe of each fallback address, a record of indirect announcements, and a header with the caller's addresses. Six known issues came from it. In three, a client or gateway followed the wrong cluster. In two, a client refused its own. In one, `recover --as-copy` turned the source into a copy.

Each fix had met two histories with the same addresses and different clusters. So the input was missing.

## Rule

- Each request names the caller's copy ID in a header. A scheduler with another one answers `unavailable` before any handler, and announces nothing. The caller tries its next address.
- The copy ID is the cluster ID, if that has the bit that v0.5.0 already set for a declared copy. So the schedulers store nothing new, and a copy of v0.5.0 needs no conversion.
- A client has its copy ID in `client.yaml`, and a node in its token. A node of a copy from v0.5.0 takes it from the cluster ID that it has stored.
- `--as-copy` dials only configured addresses, and refuses schedulers with a leader, unless it restores a backup.
- Empty schedulers are no copy yet. So a client also stores the ID of the last cluster in use, and empty schedulers with another ID answer it only `status`, `restore`, `recover` and the like.
- A scheduler forgets its peers' moves when any configured address changes, because its directory may be a copy.

## Options

| option | outcome |
| --- | --- |
| The copy ID in the credentials directory | The first plan. But two files `client.yaml` often share one directory, as in our own tests, and `--as-copy` would have locked the source's administrator out. Directories are also often read-only. |
| The copy ID in certificates | `curl` would need no header. But the certificates of an existing copy have none, and `--as-copy` would have to reissue one before a scheduler is ready. Not built. |
| Accept a caller without the header | Nothing would break, but a client of v0.5.0 would follow a copy, which that release mostly prevents. |
| Learn the copy ID at the first contact | That contact can be with the copy. |
| Only the scheduler's file `cluster-id` stops an undeclared copy | Copies are usually made from the output of `init`, which lacks it. |

A copy with its own CA needs none of this, and gets no copy ID. The backup's archive URL shows its CA. That is now the recommended way.

## Undeclared clones

The rule above narrowed one guarantee. A clone from `restore` or `recover` without `--as-copy` has its source's IDs. While the source was down, its clients and gateways dialed the clone at a fallback address, which acknowledged their changes and served replaced rows. The probe of v0.5.0 had refused it. Upgraded callers also followed a declared copy that still ran v0.5.0, because they no longer sent their addresses.

By addresses alone, that clone equals a source that has returned to its first addresses. The missing input is the **branch ID**: the first number after the last accepted loss, or recovery at other addresses or on another archive. Callers store it, and send it with their current addresses. A scheduler refuses a caller that expects none of its addresses, unless it is in use and has that branch ID.

The consensus history's ID would need no stored field. But each automatic recovery changes it, which would lock idle callers out again.

## Costs

- The clients of a copy from v0.5.0 need one line in `client.yaml`, and `curl` a header. The refusal has the line.
- Copies of the data directories of v0.3.0 elect a leader, so `recover --as-copy` refuses them. They need a backup. Nothing tells them from a source whose nodes are down.
- A refusal is retried, because the caller's own cluster may be restarting. A misdirected command therefore fails after 15 s.

## What remains

- A client that has never reached its cluster in use, or cannot store that, takes empty schedulers at one of its addresses for its own. That is also how a new cluster's first client looks.
- Any client of the source can reach `status` and `restore` of such schedulers, until they are declared.
- A backup that is restored with its source's credentials and without `--as-copy` declares the source lost. A caller follows it at an address that the caller holds for current, as in v0.5.0.
- A caller that missed a restore or a move by `recover`, and knows none of the cluster's advertised addresses as current, is refused until its `schedulers.json` is deleted. A clone has the same history.
- An undeclared clone that still runs v0.5.0 does not check the branch ID, and callers no longer probe it.
- `recovery/copy.go` still compares addresses to decide who may write to an archive. An undeclared copy has its source's identity and history, so nothing else can.
