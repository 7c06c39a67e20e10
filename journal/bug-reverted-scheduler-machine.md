# A scheduler that is reverted to a snapshot of its memory loses changes

**Found by** an independent tester (a model) of the core.

**Symptom.** The leader and follower F committed a correction while G was cut off. Then the leader was cut off, and F reverted. F and G elected a leader without the correction.

**Cause.** The snapshot restores the disk, the mark and the process together.

**Not fixed.** Take the same history without the correction, and with F merely paused since the snapshot. F and G have the same memory and disks, and receive the same messages, in both. In that one they must elect a leader, because two intact schedulers suffice. So no rule of theirs prevents the loss. Treating every pause as a restart would not either: a revert can preserve the clocks. Only a third party can notice the loss afterwards: a gateway with a higher number, or the former leader with its other state. Both do: on real processes, publication stopped, the former leader showed `diverged`, and the gateway returned no old row.

**Test.** `TestRevertedMachineLosesNoEntry`, expected to fail.
