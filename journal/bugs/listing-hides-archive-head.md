# A versioned bucket stopped the archive, or hid it

**Found by** an independent tester (a model) of other projects' bug reports.

**Symptom.** On SeaweedFS with versioning, all changes and recoveries stopped at segment 1,003. Once `log/` and `heads/` both listed as empty, schedulers with empty disks started a new cluster. A move out of such a bucket repeated without end.

**Cause.** The end of a listing was taken as the end of the log. SeaweedFS reads 1,002 entries, drops the delete markers, and reports the listing as complete. It also includes the `start-after` key, which made each write look like a conflict.

**Fix.** A listing now proves only presence. Before a collection, the leader writes the checkpoint's first segment number to `floors/1, 2, …`, which are never deleted, and are found by doubling reads. The head is the highest number that the floor or any listing shows, followed by reads up to a 404. A write counts only if no newer floor lies above it. A collection also lists from the preceding floor. The S3 store drops names up to `start-after`.

Reading the successor alone is not enough: a kept seal, or a delayed write into a collected slot, has none either. `archivemodel` shows that loss without the floor. With a damaged floor, a head counts only if its checkpoint still exists, so a collection now deletes checkpoints first. At first that check required an intact checkpoint, and another tester (a model) showed that a new leader then repaired neither object. A corrupted or unreadable one now counts as existing. A missing one needs [other proof](damaged-floor-blocks-repair.md).

An archive of v0.4.0 whose three listings are all empty stays hidden until an upgraded leader has written its first floor.

**Cost.** One GET beside each write's LIST, two for each poll, and one small object for each checkpoint. Finding the head takes about 12 requests instead of 4, and three more for each doubling of the floors.

**Tests.** `TestVersionedBucketSurvivesTwoCollectionsAMoveAndARecovery`, `TestEmptyListingsHideNeitherTheArchiveNorASeal`, `TestWriteBelowAFloorDoesNotCountWithoutListings`, `TestArchiveWithoutFloorsIsFoundBeyondItsListing`, `TestVersionedArchiveAtWhichTheReleaseHasStoppedIsRecovered`, `TestNewLeaderRepairsACheckpointBesideADamagedFloor`, `TestNewLeaderRepairsAMissingCheckpointBesideADamagedFloor`, `TestEachPartOfTheProtocolIsNecessary`.
