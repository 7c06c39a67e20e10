# The rerun of `dataset delete` deleted the next dataset

**Found by** a design reviewer (a model).

**Symptom.** The dataset had been created again and filled. The rerun deleted it, and exited 0.

**Cause.** A deletion had no base, and named the dataset only by its name.

**Fix.** A dataset with a predecessor needs `--based-on`, of at least its creation. With a base, any later stamp is a conflict too. The leader sets `previous_change` if the caller has not, and answers the repetition of a deletion without an effect that could hit a successor.

An independent tester (a model) then found that a leader of v0.4.0 ignores `based_on`, and deletes. The client now sends the name of such a deletion as `conditional_name`, which that leader ignores too, so it finds no dataset. A check of the leader's release before the call would not survive a change of leader.

**Cost.** A job that deletes and creates one name repeatedly needs a base. A call without `previous_change` gets `already_exists` if a submission precedes its commit.

**Tests.** `TestDatasetDeletionKeepsASuccessorAndLaterChanges`, `TestReleasedLeaderRefusesADeletionWithABase`, `TestJobsThatFollowTheAdviceLoseNoUpdate`.
