# A partition during the upgrade made proofs mandatory

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The upgraded schedulers lost the b376605 workers until they counted as dead. After their return all were quarantined, and queries failed.

**Cause.** The switch ignored dead workers, even ones that were still a chunk's only listed holders.

**Fix.** A dead, outdated worker counts until repairs have unlisted it.

**Test.** `TestPartitionFromOutdatedWorkersDoesNotRequireProofs`.
