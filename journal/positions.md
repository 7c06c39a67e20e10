# Positions in the product

[generations.md](generations.md) has the rules, and [the recovery rule](../docs/recovery-rule.md#positions) their effect. This file records where the product departs from them, and why.

## Problem

v0.5.0 detected lost history by six mechanisms: workers' epochs, their sequences, claims by a third of them, proofs, the disks' epochs, and the file `last-epoch`. Each had cases that the others missed.

## Decision

Workers, gateways, disks and credentials each store one position. `catalog.CoversRecord` compares it with the history, and `placement.State.Recover` chooses the next seal. The product has 275 fewer lines (1,059 added, 1,334 deleted), against an estimate of 2,000.

- **Every seal jumps to the anchor's clock bound.** With the next generation, two recoveries from one rolled-back archive would share numbers. A state of an earlier release gets the anchor 2026-01-01, whose bound exceeds its lost epochs. That replaces `last-epoch`. A cluster that was converted while it ran has a later anchor, and takes this one when it seals above a position of such a history. Without that, its seals ignored the clock for a year, and two recoveries from one archive shared numbers. A seal above an abandoned fill still has that effect for two days.
- **An unconfirmed recovery issues a provisional position:** the last confirmed record, with the seal's number. So an abandoned recovery is no lost history, and needs no administrator. The position advances once the record that confirms the recovery is archived. Seed 702 of the simulator failed while it advanced at that record's commit.
- **A proof of v0.5.0 is a position of lineage 0.** Ignoring it would hide a rollback during the upgrade. Otherwise proofs only authenticate revocations.
- **An accepted loss covers the nodes of unknown earlier lineages until the next seal.** Otherwise each node that was off during a fill would stop the cluster. A disk always needs `recover`.
- **The credentials' position counts only during a recovery.** A clone that shares their directory, or an undone upgrade, would otherwise stop a running cluster.
- **Nodes write positions asynchronously,** so no change waits for that write. Only a recovery waits, for most workers to have stored its seal. A gateway that crashes before its write is one witness fewer.

## What stays

A position cannot replace these, so deleting them would narrow a guarantee:

| code | case |
| --- | --- |
| `checkAddresses` | An undeclared copy has the same history as its source. |
| `consensus/consent.go` | Schedulers read different archives. |
| `archive/outdated.go`, `recovery/disk_check.go` | A move left no pointer, so two archives exist, and the recovery must choose before it seals one. |
| a disk's log that contains the archive | It has revocations that are not yet archived. |
| `cluster-id`, `cluster_age.go`, `former_cluster.go` | Empty schedulers have a wrong `--archive`, and no history to compare with. |

## Costs

- A recovery without a scheduler's disk needs `recover` if the archive names no worker.
- A node of an earlier cluster with the same CA and copy ID stops the current one until `recover`.
- Workers up to v0.4.0 have no authentic position. Upgraded straight to this release, they reveal no rollback until their first heartbeat. Under v0.5.0, a third of them revealed most rollbacks.

## Faults that remain

[failures.md](../docs/failures.md) now excludes the first and the third from the fault model. The second stays within it, because v0.5.0 did not list it. The fourth needs the loss of the archive with two disks, which it has always excluded. All remain known issues.

| fault | harmless history with the same inputs |
| --- | --- |
| two rewinds around an outage of the archive | Most workers died before that outage. |
| a rewind to a decision that was published after a timeout | The archive failed during that decision's write. |
| a client's first call reaches an undeclared clone | Its cluster was restored at that address. |
| a rollback on a clock that was set back, while no node runs | The lost history never began. |

## Not built

- Clients store no position. They compare the cluster ID, as before.
- The committee compares epochs and digests. Only the model calls `CoversVote` and `Resolve`.
- Workers keep their epoch for schedulers of v0.5.0. That code can go with the support for that release.

## Tests

Older files in `bugs/` name tests of the six mechanisms. Their histories are now the rows of `rollbacks` in `schedulercore/lost_history_test.go`. Each row runs with a worker and with a gateway, which returns during the recovery, after it, or from a history that lost nothing. `placement/seal_test.go` has the tests of numbers.
