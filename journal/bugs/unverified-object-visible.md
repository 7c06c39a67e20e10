# Versions became visible without a right object

**Found by** independent testers (models) of placement, of the operator's tools and of earlier findings.

**Symptom.** A patched or linked import whose object had the right size and wrong bytes became visible, and `origin gc` then deleted its base. An adopted chunk needed no object at all.

**Cause.** Only the size was checked before visibility, and adoption bypassed even that.

**Fix.** The leader hashes a patched or linked version's object first, unless an earlier version has verified that URL. From command version 3, a copy that may be adopted requires a check of the size, and a hash in the background; below it, the leader withholds such a version. `origin gc` keeps the uploads from which an unverified or wrong version can be rebuilt. An origin's own check at the upload is not relied on: it does not cover multipart uploads, and one rule is simpler.

**Cost.** The leader already read each patched object once, but now before visibility. The simulator assumes 300 MB/s for each of 8 checks, so one check ends before the workers' builds; a slower origin delays every edit. Nothing was measured again on separate machines.

| simulated | before | after |
| --- | --- | --- |
| `sites/edits.yaml`, slowest edit of seeds 1 to 3 | 3.24 s | 3.24 s |
| `fathom-edits.yaml` cut to 30 minutes, seed 1: edit p50; p99 | 2.6 s; 3.6 s | 2.7 s; 6.2 s |
| the same, 2,000 edits at once | 22 s | 451 s |
| their revert | 55 s | 55 s |

A migration now reads every object once: 100 TB take 9 days at 125 MB/s, without delaying visibility. Versions that an earlier release adopted are [checked in part](earlier-adoptions-unchecked.md).

**Tests.** `TestPatchedObjectIsHashedBeforeVisibility`, `TestObjectThatNoWorkerReadsIsHashedBeforeVisibility`, `TestAdoptedObjectIsSizedBeforeVisibilityAndHashedAfter`, `TestAdoptionDuringAnUpgradeWaitsForItsCheck`, `TestSourcesOfAnUnverifiedObjectAreNotCollected`.
