# Preconditions order the changes

## Problem

43b8777 promised that a rerun never undoes a later change. It inferred what a publisher had seen from wall clocks, marker files and 26 kinds of hashed tombstone.
A review lost an acknowledged change in four ways on the real binary, each with exit status 0, and three needed no fault: two edits of one file, and an append
with a run ID in its output that is rerun after a correction or a deletion. Rows 1 to 8, 44 to 46 and 48 to 52 of the known issues of 43b8777 belong to the same mechanism.

A rerun and a new correction can be the same request, byte for byte. So no further rule could be complete: the request lacked an input.

## Options

| option | why not |
| --- | --- |
| The content hash of the replaced chunk | A to B, revert, rerun of A to B. Gaps have no hash. |
| Version IDs (`--expect`) | An empty range has no version: append, delete, rerun. |
| Leases on ranges | They need fencing numbers, which are stamps. |
| Revisions chosen by publishers | They bring the clocks back. |
| One number for a dataset | Each append would conflict with each correction. |
| **A stamp for each key, and a base in the request** | Chosen. A correction needs one more flag. |

These were compared by counterexample, and only the last was built.

## Decisions inside it

**Effects in the log.** The leader resolves a request, and `Apply` checks only that no requested key was stamped or requested since. Otherwise the effect is `Stale`, and is resolved again.
Comparing the catalog's sequence instead would be simpler, but only the first effect of each batch would apply.

**An effect lists the keys that keep their stamps.** The first idea was to stamp, at publication, each key whose stamp is at most the base. But a merge of deleted ranges can raise a
gap's stamp above the base while the change is pending. The gap would then miss the publication's stamp, and a job that began meanwhile could fill it.

**Another URL makes another version.** Changing a URL in place would show gateways an unchecked object, before the archive has the change. As an ordinary replacement it is checked,
decided and archived. The repair of a wrong object is the same, except that it needs no base and keeps the stamp.

**"Identical to a pending change" includes the URL and the root.** With contents alone, a manifest that corrects a wrong root or URL would share the failure of the first (row 44).
An identical request with a newer base adds its stamps to the pending change.

**Imports send 256 records in a request,** so a grown manifest has other request bounds than its first run. `skip_conflicts` therefore classifies each chunk, and names the pending changes that already have some.
The first version answered with the pending change whenever the remaining chunks were identical to it. That hid the skipped ones, so it now also requires the same count of them.

**Deleted ranges merge only above 16,384 for a dataset,** touching ones first. Merging touching ranges at once would save a few entries, but refuse a job whose keys only neighbor a later deletion.
Ranges above the highest key ever visible merge last, and the gap that appends need never does. Using the last *visible* chunk for that fails on a dataset whose chunks are all deleted.

**A dataset's deletion is a change that is decided at once.** Refusing it while another change is decided could starve it under a backfill. Its creation reaches gateways only once it is archived,
and a pending first chunk no longer sets the format that they see.

**Unchanged requests keep a change ID,** because clients of 43b8777 wait for it. They have their own part of the history, so that a cron job cannot displace changes that can be reverted.

## Evidence

`TestNoLostUpdateAndNoRefusalWithoutAConflict` runs 400 seeds of 300 steps against the real package. Its model compares no numbers: it records which decisions a job had seen.
`TestOrderOfCommands` has the scripted histories. Each rule was then removed alone:

| mutation | failing seeds | failing scripts |
| --- | --- | --- |
| pending changes do not conflict | 400 | 9 |
| empty keys get no stamp | 393 | 8 |
| a base from a former dataset is valid | 369 | 1 |
| a cancellation stamps nothing | 366 | 6 |
| a base from a lost history is valid | 301 | 0 |
| `Apply` checks no stamp | 277 | 0 |
| a failure stamps its keys | 269 | 5 |
| an unchanged request stamps nothing | 181 | 4 |
| an unchanged request always stamps | 161 | 6 |
| a merge keeps the lower stamp | 61 | 0 |
| `Apply` checks only the keys that it stamps | 25 | 0 |
| an identical request adds no stamps | 0 | 1 |

The model's chunks have one key and one URL. Chunk bounds, moves, reverts, `supersede` and `skip_conflicts` have only scripts.

`BenchmarkAppend` resolves, submits, decides and publishes a million appends at 17 µs each (one run, on 32 cores at a load average of about 40).
