# A restore is an ordinary change

## Problem

In 43b8777, `restore` replaced the whole state and began an epoch. It served two purposes, the loss of all disks and the undoing of mistakes, and paid for the first in the second:
replica records were rebuilt, publishers and deletions paused, and listed URLs expired. The operator then repeated the discarded changes, which the state had to tell from new ones.
Rows 9 to 11 and 49 to 52 of the known issues of 43b8777 come from that repetition. With the archive, lost disks need no backup.

## Options

| option | outcome |
| --- | --- |
| Replace the state, with the backup's stamps | A job from before the restore overrides a later decision, and a deleted append returns. |
| Replace the state, and keep the newer stamps | It needs a merge of two catalogs, and still an epoch and inventories. |
| One change of all keys of each dataset | It stamps the unwritten keys too, so every later append would need a base. |
| **One change of the keys that differ** | Chosen. Floors, retention, the archive and `change revert` apply unchanged. |

Only the last was built. The backup's cluster ID selects the path, and no flag does: a backup of another cluster shares no history with this one, so it replaces it through a recovery.

## Details

- **The base is the snapshot at the start of the command,** so a delayed restore undoes no later change. Only the objects that it must add are checked, which keeps that interval short.
- **A pending change that followed the backup refuses the restore.** Cancelling it would end an acknowledged change that nobody named.
  The first version checked only the keys that differ, so a pending correction was published after a restore that had exited with 0.
  Every dataset is resolved once before the first is submitted.
  Datasets are not atomic with each other: a change between the two passes stops the restore half way, and a rerun joins the pending changes.
- **A dataset that the backup lacks is emptied,** because its deletion could not be reverted.
- **A missing object leaves its keys as they are** under `--force`. Adding it would fail the whole dataset's change, and removing the current chunk would destroy a good copy.
- **A backup that fills a new cluster cancels its undecided changes.** They may have been cancelled after the backup (row 11). Failing them would stamp nothing, so their jobs' retries would publish them.
- **`backup` does not wait for the archive.** It is most useful while the archive is down.
- **A change that does not fit is divided;** see [that note](bugs/restore-never-fits-on-full-fleet.md).

## Limits

Filling a new cluster loses the stamps that followed the backup. Bases from that time are refused, but the rerun of an append that was later deleted is accepted, as is a name that was later revoked.
Only the archive has that information.

`TestRestoreIsAnOrdinaryChangeOfEachDataset` restores and reverts two datasets on real processes with no byte downloaded. The largest restore tested has 10,000 chunks, and none was timed.
