# Edits of a chunk in parts downloaded the whole object

**Found by** an independent tester (a model) of placement.

**Symptom.** Three edits with patches of under 70 bytes read 16.5 MB from the origin.

**Cause.** A patch needs a whole copy. Without one the edit was split too, and cancelled the join that would have made a base for the next.

**Fix.** A change with a patch of at most an eighth of its chunk starts after its base's join, unless that fails or takes longer than `repair_delay`.

**Cost.** The first edit after a rewrite waits for the rest of the join, up to about a minute for 500 MB, where parts took seconds.

**Tests.** `TestEditOfAJoiningChunkUsesItsPatch`, `TestEditDoesNotWaitForAStalledJoinWithoutLimit`.

**Reverted later.** The wait made edits 10 to 40 times slower than rewrites while workers were silent; see [edits](../edits-and-silent-holders.md).
