# The holders could confirm an unsorted import

**Found by** an independent tester (a model) of the known issues.

**Symptom.** Three holders claimed to have validated an unsorted file, and `from=4&to=7` then omitted key 5 with status 200.

**Cause.** A `blake3` in the manifest spared the leader its read, although it shows no validation, or one for another key field.

**Fix.** `chunk manifest` records the key field and the range as `validated_keys`. An import omits the root of any other JSON Lines or ZIP record, so the leader reads and validates that object. The client does this, because publishers are trusted and holders are not, and because a leader of v0.4.0 refuses a new field. The value is text, so that it can be added to an existing manifest.

**Cost.** The leader reads the objects of a manifest without the field, and they get no parts.

**Tests.** `TestLeaderValidatesRowsThatThePublisherHasNot`.
