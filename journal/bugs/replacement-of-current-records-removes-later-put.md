# A changed replacement that shared only current records removed a later put

**Found by** an independent tester (a model) of the clients.

**Symptom.** An outage failed an import with `--replace` and `--allow-shrink` whose manifest listed the chunks to keep. A put filled other keys of the range, and the rerun with one more record removed that chunk.

**Cause.** The schedulers date a replacement only by the records that it publishes. Their dates are permanent, so that of a current record would refuse every later replacement that keeps it.

**Fix.** The client makes a dry run with the marker's beginning if the replacement would empty keys. A successful submission removes its records from the marker, which ends the check. A first run that was committed leaves no marker, so a manifest that has none of its new chunks is a new command.

**Cost.** Such a rerun also needs `--force` or `--expect` if it empties only older keys, and one of its new records replaces a later change.

**Test.** `TestChangedReplacementThatSharesOnlyCurrentChunksKeepsALaterPut`.
