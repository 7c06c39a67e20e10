# One failing replaced object waived the row counts of the others

**Found by** an independent tester (a model) of the fix in replaced-object-blocks-json-correction.md.

**Symptom.** An import merged two JSON Lines chunks while the origin answered 500 for the small one. 100 rows replaced the 1,000 of the healthy chunk without a flag.

**Cause.** The samples showed the shrinkage, but marked the host as unavailable, so the exact count skipped all of its objects.

**Fix.** The exact count skips only the objects whose sample has failed or was skipped, and starts with no unavailable host.

Objects beyond the first 16 were still skipped after a failure at their host.

**Superseded.** row-guard-sampled-and-waived.md replaces every such waiver.

**Tests.** `TestUnavailableReplacedObjectDoesNotWaiveTheRowCountOfAnother`, `TestUnavailableReplacedObjectsDoNotWaiveTheRowCountOfALaterOne`.
