# The refused rerun of a replacement was not recorded

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** An outage failed two imports with `--replace` and a shared record. After later puts, the second one's rerun was refused, but its retry on another machine undid them.

**Cause.** The dry run as of the first marker ended the command, and only a submission records a beginning.

**Fix.** After that refusal, a second dry run has the command's own beginning. If it is refused too, the submission is sent, and its refusal records the beginning. Otherwise a rerun records the beginning of each chunk.

**Cost.** One more dry run. If the cause of the second refusal is cancelled just before the submission, that is checked only as of its own beginning. Another machine still lacks the first marker.

**Test.** `TestRefusedRerunOfAChangedReplacementIsRecorded`.
