# A second move of an origin stranded the objects of the first

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the origins `C`, `B=C` and `A=B`, the URLs of A still went to B. A chunk that lost its replicas was not repaired.

**Cause.** Each move was resolved by itself.

**Fix.** The configuration follows a move's destination through further moves, until a prefix that is listed by itself or has not moved. A cycle is not followed, and neither is the move of only a subdirectory of the destination.

**Cost.** A configuration that reuses the vacated B for the objects of A must list B too.

**Tests.** `TestChainedMovesResolveToTheLastLocation`.
