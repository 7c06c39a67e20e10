# A worker directory that was copied without its hard links was undercharged

- **Found by:** a developer (a model), as a lead that the test confirmed.
- **Symptom:** After `cp -r`, linked copies were separate files. The scheduler charged them once, and could assign replicas that the worker had no space for.
- **Cause:** The scheduler learns of a failed link only while the replica is assigned.
- **Fix:** A starting worker links copies of equal bytes again, to a file that it has verified on disk. A second charge would be no fix, because it can exceed the capacity.
- **Cost:** That start reads each such file once before the worker serves, [for at most 15 s](relinking-delays-a-start.md).
- **Test:** `TestDirectoryCopiedWithoutHardLinksStaysWithinItsCharge`.
- **Open:** `TestDirectoryThatCannotBeRelinkedStaysWithinItsCharge` is expected to fail. On a file system without hard links, the worker logs a warning and enforces its capacity itself. A fix needs a report of the separate copies, and a planner rule for a charge that does not fit; it was not attempted. Symbolic links are no substitute, because the older copy is deleted first, and most such file systems lack them too.
