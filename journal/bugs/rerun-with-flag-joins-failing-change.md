# A command with the necessary flag joined a change without it

**Found by** an independent tester (a model) of publishing.

**Symptom.** An import was repeated with `--allow-schema-change` while pending. It exited 0 with the first ID, and that change then failed for the lack of the flag.

**Cause.** The comparison with a pending change ignored the checks that it still awaited.

**Fix.** A request that waives such a check is another request, and gets the conflict that names `--supersede`. Clearing the check when it joins would have changed `Apply`.

**Tests.** `TestRequestWithAFlagDoesNotJoinAChangeThatAwaitsItsCheck`.
