# Chunks kept moving between sites under steady reads

**Found by** an independent tester (a model) of the core, once, with random fleets. A developer (a model) repeated it in 10 of 120 random planner fleets.

**Symptom.** A chunk of floor 1 or 2 alternated between two sites without end, although each site's reads were constant.

**Cause.** A small site gets the chunks whose reads reach a threshold. That is a power of two, which doubles as the window's counts grow. So a chunk near it was popular in one part of each window, and moved to that site; in the other part, the balancer or another site took it back.

**Fix.** A popular chunk stays so until a window ends with under three eighths of the threshold. With one half, 5 of 600 fleets still moved, because one read can both lower a count and double the threshold; now none does.

**Cost.** A chunk whose reads have fallen can keep its site longer. Random reads still move a chunk whose count varies by a factor of over 2.7.

**Tests.** `TestMovesBetweenSitesEndUnderSteadyReads`.
