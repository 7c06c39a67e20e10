# A delayed request with `force` overwrote a correction

**Found by** an independent tester (a model) of the known issues.

**Symptom.** A JSON request with `force` and no base arrived after another author's correction, and replaced it.

**Cause.** The leader took the base on arrival.

**Fix.** `force` sets no base. The CLI and the Go client already read one before their first attempt.

**Cost.** `--force` of clients up to v0.3.0 no longer replaces a chunk. They need `--expect` or an upgrade.

**Tests.** `TestOrderOfCommands`, `TestReleasedClientAppendsAndExpects`.
