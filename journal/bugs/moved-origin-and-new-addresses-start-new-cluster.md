# Empty schedulers at new addresses missed the archive of a moved origin

**Found by** an independent tester (a model) of the leases in fills.

**Symptom.** An origin moved with `OLD=NEW`, and empty schedulers started at new addresses before the archive had moved. They started a new cluster in NEW, although OLD answered. The nodes refused it, so nothing was deleted. `--archive OLD` does not help while the move is listed.

**Cause.** `findUnmovedArchive` takes a head with other addresses for that of a copy's source, skips it, and reports no failure.

**Not fixed.** No fix was tried. A copy that starts with copied credentials, empty disks and a moved origin looks the same, so a refusal needs a way out for `restore --as-copy`.

**Tests.** `TestEmptySchedulersAtNewAddressesFindTheArchiveOfAMovedOrigin` is an expected failure.
