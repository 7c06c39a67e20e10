# Revoking an operator revoked a name that another had enrolled again

**Found by** an independent tester (a model) who read the code.

**Symptom.** While the fleet had a worker of v0.3.0, every name that had used an invitation of a revoked operator was revoked, also one that an administrator's token had since given to another operator.

**Cause.** `revokeInvitedNames` consulted only the invitation.

**Fix.** It skips a name that is registered with another operator.

**Test.** `TestRevokedOperatorTakesNoNameThatAnotherHasEnrolled`.
