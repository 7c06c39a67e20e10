# The holders could confirm an unsorted import

**Found by** an independent tester (a model) of the known issues.

**Symptom.** Three holders claimed to have validated an unsorted file, and `from=4&to=7` then omitted key 5 with status 200.

**Cause.** A `blake3` in the manifest spared the leader its read, although it shows no validation, or one for another key field.

**Fix.** `chunk manifest` records the key field and the range as `validated_keys`. An import omits the root of any other record that is not opaque, so the leader reads and validates that object. Parquet is included, because its footer shows neither a wrong page checksum nor false key statistics, and holders of parts see neither. `client.Submit` does the same, and so does the leader for a raw request. A leader of v0.4.0 refuses a new field inside a change, so the client sends `validated_roots` beside it instead. The value is text, so that it can be added to an existing manifest.

**Cost.** The leader reads the objects of a manifest without the field, and they get no parts. That includes every such put of a client of v0.4.0.

**Tests.** `TestLeaderValidatesRowsThatThePublisherHasNot`, `TestLeaderValidatesRowsWhoseRootComesFromTheAPI`, `TestLeaderIgnoresAnUnvalidatedRootInARawRequest`.
