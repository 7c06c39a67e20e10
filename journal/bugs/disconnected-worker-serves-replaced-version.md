# A disconnected worker served a version that was replaced meanwhile

- **Found by:** a developer (a model), while fixing a related bug.
- **Symptom:** A worker that missed a correction, and reached no scheduler, served the replaced version to a gateway outside the grace window. The answer was marked stale.
- **Cause:** The worker cannot tell its own disconnection from an outage of the schedulers, in which reads must continue.
- **Fix:** The gateway can tell, from its witnesses. Once it has been cut off for a grace window while they are in contact, it says so in each read. A worker without a current assignment within the read's horizon then refuses.
- **Cost:** Such a gateway cannot read an unreplaced chunk whose holders are all disconnected.
- **Test:** `TestIsolatedWorkerRefusesAVersionReplacedDuringItsDowntime`, `TestDisconnectedWorkerRefusesOnlyAnIsolatedGateway`, `TestDisconnectedHoldersServeOnlyWhileTheSchedulersAreDown`.
- **Open:** `TestMissedCorrectionIsRefusedWhileNoSchedulerIsReachable` is expected to fail. If the schedulers stop after both nodes lost contact, the two see the same with and without a correction in between. Without one, the gateway must keep answering.
- **Open, if the gateway reaches no worker in contact:** It and the holder then get exactly the messages of stopped schedulers, so the same proof applies. For a minority in contact, see [the later fix](minority-in-contact-hides-correction.md).
