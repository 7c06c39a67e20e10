# Open findings of v0.6.0

The README's known issues have the rest. Those marked "none yet" still need a test.

## Smaller findings

- `TestSmallScenarioKeepsEveryPromise` failed once at a load of 200 to 300 on 32 cores. Joins yielded without limit, which is fixed. The schedulers also barely committed for 15 s, for an unknown reason.
- Submitting the visible bytes again as `content`, with a fresh base, creates a needless version.
- A provider's loss in `scenarios/target.yaml` leaves 5.6 million chunks below their floor when the scenario ends, so its repair times are cut off.
- Seed 361 of `TestRandomClustersWithRewindsAndRollbacks` does not converge. On a full fleet, two changes start and are suspended in turn, the older of which cannot fit, and each turn moves one version back for balance.
