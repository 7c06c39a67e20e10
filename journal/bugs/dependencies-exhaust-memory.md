# Dependencies among pending changes exhausted the schedulers' memory

- **Found by:** an independent tester (a model) of the memory limits.
- **Symptom:** 20,000 changes that each repeated 20,000 pending deletions crashed all schedulers under a cap of 3 GiB, and again at the replay.
- **Cause:** a change that alters no key is no writer, so every further one had the same dependencies. Ended dependents were never dropped either.
- **Fix:** from command version 3 on, a change is refused if it repeats more than 16 pending changes that have 16 pending dependents each. Every dependency is then charged to one of its ends, or to an altered range. The rule needs no stored counter, and a change that alters all its keys is never refused. Ended dependents are dropped when their slice grows.
- **Cost:** the 17th pending rerun of a job of many pending changes is refused. Command versions 1 and 2 have no limit.
- **Tests:** `TestDependenciesAreLinearInPendingChanges`.
