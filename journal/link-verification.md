# Verifying the base of a link

An undo by hard link took 10 to 30 ms, because it read no byte of its base. A scrub takes two days, so a revert could confirm a damaged copy and become visible below its floor, against P3. A repair could also link the same damaged file again.

A link now checks every block checksum of the file that the base's path names. It reads with `O_DIRECT`, which tests the disk and evicts nothing; buffered reads were not measured. It shares the one slot of patch builds, so that several links do not compete for the disk.

`BenchmarkEdit`, 500 MB, four cores of a busy machine: 0.73, 0.82 and 0.83 s for the undo, beside 0.80 to 1.04 s for the edit. A disk of 150 MB/s needs 3.3 s, and so misses the target of 2 s.
