# Wiring in the generations

[generations.md](generations.md) has the rules and their reasons. Delete this file once the three packages below have landed. Paths are below `internal/`.

**Order.** A and B are independent, and share only the formats, which should land first. C needs both, and holds the deletions. Each keeps the tests passing: until C, today's epochs and proofs continue beside the new state.

## Formats

All belong to command version 6. Below it, each new stored field stays zero.

| where | field |
| --- | --- |
| `CatalogHeader` | `History` (seals, superseded lineage IDs, hashes as packed `fixed64`, generation) and `Anchor` (generation, Unix milliseconds). Keep 2^20 hashes in a scheduler's checkpoint, and only the last in a backup or an archive's checkpoint, whose traffic must not grow. |
| `CatalogRecord` | `generation`, in each record of a commit that reserves one; `ends_commit`. A segment ends only at `ends_commit`, and a load drops a tail without it. |
| `BeginEpoch`, which becomes the seal | `seal_id`, `generation`, `starts_lineage`, `seen_positions`. The leader chooses each, so that a replay needs no clock or random number. |
| `Change` | `decided_generation`, `withdrawn_generation`. `generation.Queue` is derived from them at a load. |
| `Cycle` | `publish_generation`, which replaces the operation that publishes one change. |
| the placement checkpoint | the committed elapsed time at the last seal, for `ComputeReservationDelay`. |
| `Hello`, `WorkerReport`, `GatewayReport`, `Heartbeat`, the gateways' delta and snapshot header | `bytes position`: 57 bytes from `Position.Encode`. The key is today's proof key. |
| `CatalogPosition` | `seal_id`. `digest` becomes the chain's hash. |
| `worker.json`; a gateway's `snapshotfile`; `schedulers.json` | `position`, opaque. A client sends it in the header `Chunksched-Position`. |
| a scheduler's credentials; its data directory | the file `position`, which replaces `last-epoch` and `cluster-id`; the same in `archive.json`. |

A node never compares positions. It stores the last that it was sent, and a scheduler sends one only if `CoversPosition` accepts the node's, and its own is not behind. A scheduler that has no decision in its lineage sends none, so that an accidental empty cluster binds no node.

A worker's proof also authenticates its list of revocations, which returns them after a restore. Keep that as a second opaque value.

**Conversion.** The entry that raises the command version to 6 calls `NewAnchor(state.Number(), leader's clock)`, and `StartLineage(id, anchor.Generation, nil)`. It refuses with `ErrExhausted` above epoch 2,170 or so. Decided changes get that generation. `LostHistories` and `EpochEnds` stay, frozen, for the numbers below it. A backup or archive below version 6 that follows a loss has no anchor, while the lost history may have had one: pass it the first number of its epoch plus 65, and the time of its last record, and then use `ComputeGenerationAfterLoss`. Old `ArchiveProof`s are ignored.

## A. Numbers and publication

Ends known issues 4, 45 and 46 of v0.5.0.

| file | change |
| --- | --- |
| `scheduler/catalog/apply.go` | `takeNumber` has two meanings. Callers that set a stamp or a dataset's creation (`stamps.go`, `change.go`, `dataset.go`, `dataset_effects.go`) take `GetFirstNumber` of the commit's reserved generation. The others (`administration.go`, `parts.go`) take a step. Each record goes through `History.AppendRecord`. |
| `catalog/change.go`, `withdrawal.go` | A decision and a withdrawal reserve. A change's snapshot is its own generation, also if a later one or a seal publishes it. Reopen a change when its withdrawal is published, and not when it is archived. |
| `catalog/epoch.go` | A seal calls `AppendSeal`, and adds `SealIDGap` to the last IDs. A lineage raises them to at least its first number. `isLostNumber` also asks `IsSkipped`. |
| `placement/transaction.go` | The number is `ComputeNextStep`, or the first of `publish_generation`. Retention starts from the release. |
| `placement/recovery.go` | Keep the snapshot history across a seal. |
| `planner` (publication), `schedulercore/cycle.go` | `SelectPublication` and `ListWithdrawals`. Decisions wait for `ComputeReservationDelay`. `NeedsRollover` reserves an empty generation. |
| `schedulercore/committee.go` | Withdraw only after a fresh quorum: `getQuorumSequence` over reports since the floor's loss. |
| `schedulercore/held_publications.go` | **It stays.** Its condition is already that of `Progress.IsReleased`: call that. |
| `schedulercore/head_proofs.go` | `IsHeadPublished` replaces `FindFirstDecidedSequence`. It also waits for the publication of a withdrawal. |
| `schedulercore/witnesses.go` | Delete `recordIssuedNumbers`, in C. |

Numbers stop being consecutive. Deltas already name their base, but check each `+ 1` on a number: `quarantine.go`, `delta_history.go`, `held_publications.go`, `protocol/snapshot/changed_ranges.go`, and the lag in commits that `status`, the watermark and the metrics compute by subtraction. That last one is the main risk: use the commit times.

Until C, keep `GetEpoch` working by giving a seal the first generation of the next epoch as `minGeneration`. An epoch has 2^20 generations, which is 14 hours at the full rate, so **A must not be released without C.**

## B. Nodes store and present positions

No scheduler acts on them yet, so this needs only the formats.

| file | change |
| --- | --- |
| `worker/state.go`, `workercore/{stream,report}.go` | Store the position, and return it in `Hello` and in reports. After a seal, report only the stored one. Coalesce other writes to one in each heartbeat interval. |
| `routing/gatewaycore/core.go`, `snapshotfile`, `router/cluster_id.go` | Write the position before serving its generation, if there is a data directory. Measure that: it is on the path of each change. |
| `transport/addresslist` | `Record.Position`, beside `ClusterID`, which it replaces in C. |
| `lab/sim` | Keep the position on each node's simulated disk. |

Nodes use `GetEpoch` in `gatewaycore/{core,absent_workers}.go`, `workercore/{witness,report,stream}.go`, `snapshot/lookup.go` and `nodeprotocol/inventory_records.go`. Each asks whether a recovery lies between two numbers. Send the number of the last seal in `Welcome` and in the snapshot's header, and compare with that. A worker also runs under schedulers of v0.5.0, which send neither, so it keeps its stored epoch and proof until it gets a position.

## C. One rule for lost history

Ends known issues 5, 7, 9 to 11, 14, 30 and 31.

| file | change |
| --- | --- |
| `schedulercore/hello.go`, `witnesses.go` | Decode each position. Forward one that is not covered, refuse its node meanwhile, and call `Resolve` after a barrier and a read of the archive. `Recover` is today's `reportLostCommits`. |
| `schedulercore/recovery.go` | `RecoveryEvidence.PermitsPublication`. Keep `explainFormerLeases`, the fence's delay and the waits for holders. |
| `schedulercore/committee.go` | `CoversVote` replaces `containsPosition` and the digests. |
| `recovery/recover.go` | `recover` on `AwaitAdministrator` seals with `StartLineage`. Without a loss, its waiver seals again at `ComputeGenerationAfterLoss`. The position that stopped a leader must be in the next seal, as `RecordRollback` is today. |
| `recovery/disk.go` | A disk's position goes through `Resolve` before the disk is set aside. A recovery loads only the archive. |
| delete in `schedulercore` | `lost_history.go`, `lost_sequences.go`, `rollback_claims.go`, `other_branch.go`, `disk_evidence.go`, `cluster_age.go`, most of `archive_proof.go` and of `hello.go` |
| delete in `recovery` | `numbers.go`, `last_epoch.go`, `former_cluster.go`, `other_branch.go`, `disk_check.go`, and the address checks of `copy.go` |
| delete elsewhere | `archive/outdated.go`, `consensus/consent.go`, `nodeprotocol/{epoch,archive_proof}.go`; `catalog/epoch_ends.go` shrinks to what a replay needs |

Three things that those files do have no successor in the model, so decide each before deleting it:

- `checkAddresses` keeps an undeclared copy with write access from sealing its source's archive. A position cannot: both have the same history.
- `consent.go` also refuses schedulers that read different archives.
- Loading only the archive drops revocations that "have taken effect, but are not yet durable". A disk's log keeps them today.

The tests use `waitForEpoch` and `GetEpoch` to wait for a recovery. Give `status` a count of seals first, and change those helpers.
