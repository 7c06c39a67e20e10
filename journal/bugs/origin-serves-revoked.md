# The file origin served a revoked name's first read

- **Found by:** an independent tester (a model) of the guards.
- **Symptom:** A revoked publisher read 50 MiB 10 s after its revocation, and again after the origin's restart.
- **Cause:** The origin asked only about names that it had just served, and stored no answer.
- **Fix:** It copies the whole list, in pages, whenever its digest changes, and once before it listens. It stores the list. Asking before each first read was rejected: during an outage of the schedulers it would either stop repairs or serve names that were revoked long before.
- **Cost:** A start takes up to 5 s longer while the schedulers are silent. Schedulers of earlier releases send no list, and are asked as before.
- **Test:** `TestFileOriginRefusesTheFirstReadOfARevokedName`.
