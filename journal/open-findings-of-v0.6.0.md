# Open findings of v0.6.0

The README's known issues have the rest. These have no test yet.

## Smaller findings

- `TestSmallScenarioKeepsEveryPromise` failed once at a load of 200 to 300 on 32 cores. Joins yielded without limit, which is fixed. The schedulers also barely committed for 15 s, for an unknown reason.
- A provider's loss in `scenarios/target.yaml` leaves 5.6 million chunks below their floor when the scenario ends, so its repair times are cut off.
- Seed 361 of `TestRandomClustersWithRewindsAndRollbacks` does not converge. On a full fleet, two changes start and are suspended in turn, the older of which cannot fit, and each turn moves one version back for balance.
- While holders refuse reads, most fetches through an owning gateway fail, and each gateway then asks the holders itself: 785 of 863, with workers of 2 reads/s and 1 MB/s.
- After a worker's uplink drops, a gateway keeps preferring it. An unindexed query then took 10 to 11 s instead of 7.
- A followed stream accepts a cursor with another filter. `compact` prints "nothing to compact" after it has yielded to a correction.
- An outage of the archive within a heartbeat of the first workers' registration can find only some of them in the roster.
- A writer's reorganization of 2 MB exceeds the limit of an inline object. [This patch](patches/larger-inline-objects-of-writers.patch) raises it to 3 MiB for writers. It is not applied, because its gain is unmeasured.
- Two of 2,400 further seeds of `TestRandomClusters` failed at e57a2087. In 772844, on a full fleet, a returned worker's retired copy of a chunk in a stalled join was neither dropped nor listed, and other repairs lacked its space. In 771456, the test's deadline passed although corrections progressed.
- A forced put that follows a cancellation in an outage of the archive can conflict with that cancellation. A retry succeeds.
- A revoked gateway answers cache hits until its lease ends, which P13 permits.
- If the archive, the schedulers' memory and most nodes are rewound together, generations get other contents until another node returns. That is outside the fault model.
- By the code, `query --output` reports a schema change if it resumes in a chunk that reorders a struct's fields, or has a `NULL` column.
- The Python client raises generic errors for some invalid arguments, and `where` takes no `timedelta`.
