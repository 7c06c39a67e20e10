# The import of a missing object stayed pending

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** Without `s3:ListBucket`, and with the replaced object missing too, the change blocked later corrections.

**Cause.** The only control read was of the replaced object, whose 403 looked like an outage.

**Fix.** The leader tries up to eight visible objects, spread over keys and datasets, and five of the change's own.

**Cost.** More requests for each refused check.

**Tests.** `TestRefusedObjectFailsItsChangeAlthoughTheReplacedOneIsRefusedToo`.
