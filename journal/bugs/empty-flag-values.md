# Three empty flag values were accepted

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `query --config ""` read the `dev` cluster.

**Cause.** `query` made no check, and a list drops an empty item.

**Fix.** `query` checks too, and every list records an empty value.

**Cost.** None.

**Tests.** `TestFlagValuesWithoutEffectAreRefused`.
