# `origin gc` deleted an object that was visible seconds ago

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A collection failed at the origin, and a restore made its object visible again. After a correction, `change revert` was refused, and a default `origin gc` deleted the object.

**Cause.** The restored state kept the upload as collected, and the deletion of such an upload is retried without regard to its age or to `--force`.

**Fix.** An upload that loses a reference needs a new collection. The verification of its object also removes the tombstone, so that changes may name it again.

**Cost.** The record of an object that really was deleted stays until a forced collection.

**Test.** `TestRestoredUploadOutlastsAnEarlierCollection`.
