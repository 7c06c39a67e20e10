# Workers on home machines

Four faults of 43b8777, each reproduced on real processes first.

## Space

A worker counted for its `--capacity`, whatever its file system had. It wrote until `ENOSPC`, and then failed each download.

| option | result |
| --- | --- |
| refuse to start if the flag exceeds the free space | Other programs take space later, and a full disk must not stop a worker from serving. Not built. |
| register again with each new value, as `worker set` does | A registration makes the worker ineligible until its inventory and a probe: 1 to 2 s in the run on exFAT. Workers that share a disk would do that together. Not built. |
| **a capacity in each report, and one operation that commits it** | The session stays. Chosen. |

- The capacity is the lower of the flag and *stored bytes + available bytes - reserve*, measured each second. The reserve is 5%, and at most 2 GB, so that a large disk loses little and a system disk can still be updated.
- The core charges a download in full at its start, and `statfs` sees only the written part. The sum therefore uses the written part. Otherwise each started download would raise the capacity by its size.
- A change under an eighth of the available space, or of the reserve, is not reported. So a busy shared disk causes few commits, and the value is exact when it matters.
- If another program takes the reserve, the capacity falls below the stored bytes, and the planner's rule for a lowered capacity moves the excess.
- The capacity cannot stop a download that has started. So the store also refuses a write into the second half of the reserve, with one `statfs` for each sixteenth of the reserve written.
- **A wrong guess:** adoption could use the measured capacity. An adopted file takes no free space, so a migrating worker with 180 GB of files and 20 GB free would have adopted a tenth. It uses the flag.

`TestWorkerCountsOnlyForTheSpaceOfItsFileSystem` offers 8 MB on a disk of 4 MiB: no download fails, the reserve stays free, and there is one session.

## A missing disk

A new disk and an unmounted one both show an empty directory. No rule on that directory can tell them apart, so the worker needs another input.

| option | fault |
| --- | --- |
| create no missing parent | It misses a data directory that is the mount point or its child, and refuses an ordinary first start. |
| a marker outside the data directory | A container or a service has no other writable path. |
| read `/etc/fstab` | It misses desktop mounts, ZFS and container volumes. |
| a flag that permits an empty directory | It stays in the unit file. |
| **the schedulers store a hash of the mount point's path** | Chosen. A worker without credentials must join, and the response has the hash. |

If that path is above the data directory and is no mount point now, the worker stores no credentials, and waits for a mount. A replaced or emptied disk has the same mount point, and returns by itself with a warning.
So does a directory that was only renamed, which no input distinguishes from a reinstalled machine.

A dead worker's record is removed after 30 repair delays, which one night exceeds. So its [usage account](accounting.md) keeps the hash too.
A tester (a model) found that a data directory behind a dangling link ended the worker with "file exists". It now waits for the link's target.

The worker leaves its empty directories under the bare mount point. Deleting them could race with the mount, and delete the real ones.

## Other file systems

On exFAT (exfat-fuse 1.3), the worker served chunks, but `worker status`, `set` and `leave` answered "no worker is running", and `--adopt` failed for each file.

- An abstract socket exists only on Linux, and has no access control. A socket in `/tmp` is hidden by systemd's `PrivateTmp`. The fallback is a loopback port, with a secret in the data directory. The socket stays the first choice, because it works across network namespaces.
- Without symbolic links, adoption copies and verifies the file.
- `EINVAL` from the fsync of a directory is ignored, as PostgreSQL does. `TestUnsupportedSyncIsAnErrorOnlyForAFile` gets that error from procfs. No such network file system was available.

## A worker that wakes

Relisting ran only in the review that followed the worker's reconciliation. A worker that has just woken is lagging then, so each copy was passed over, and nothing reviewed it again.
A pause of balancing had the same effect. The planner now keeps such workers in a list, and reviews their versions in the first step in which it can relist, before that step's balance moves.

A worker that was paused with 15 copies downloaded 13 others before, and at most 3, the check's limit, afterwards (one run each).
