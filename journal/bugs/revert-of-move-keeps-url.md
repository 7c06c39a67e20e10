# The revert of a move applied in part, and exited 0

**Found by** an independent tester (a model) of publishing.

**Symptom.** One of two moved chunks had a later stamp, and kept its new URL.

**Cause.** A chunk with identical bytes and a stamp above the base was left in place without a conflict.

**Fix.** That is a conflict for a revert, and for an import with a base, which had the same mistake. An upload's URL is not chosen by its publisher, and a manifest without a base asks for no move, so their reruns still succeed. `--wait` no longer resets `kept_url_count`.

**Cost.** The rerun of an import with a base exits with status 3 after a later move, as it does after a correction.

**Tests.** `TestMoveAndItsRevertApplyWhollyOrConflict`.
