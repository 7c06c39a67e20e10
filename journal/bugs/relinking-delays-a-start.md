# Relinking could delay a worker's start without limit

- **Found by:** a developer (a model), as a lead. Reading the code confirmed it; it was not measured on real processes.
- **Symptom:** A starting worker neither serves nor reports while it relinks. At 150 MB/s, 18 GB of duplicated contents take the default `repair_delay` (calculated), after which its replicas are replaced. Equal objects in two datasets cause such duplicates too, without a copied directory.
- **Cause:** `RelinkCopies` verifies one file of each group, and had no deadline.
- **Fix:** It ends after 15 s, and the next start continues. Linking without the verification could replace an intact copy by a damaged one. Linking in the background would race with deletions and with the worker's accounting.
- **Test:** `TestWorkerServesAfterTheRelinkTimeoutAndRelinksAtItsNextStart`.
- **Remainder:** [The other copies stayed separate](relink-timeout-leaves-separate-files.md).
