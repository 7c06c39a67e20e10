# The recovery model's reduction assumed a part of the rule

**Found by** an independent reviewer (a model) of the changed tests.

**Symptom.** The model passed although a node started Raft with an unconfirmed mark. A budget of over three faults would have skipped states silently.

**Cause.** The reduction erased an unconfirmed node's answers. The set of covered fault counts has 16 bits.

**Fix.** The answers stay, and that mistake is one of the omissions that must give a counterexample. A larger budget panics.

**Cost.** 5.8 instead of 4.7 million states. The large configurations were not run again; their time and memory are extrapolated.

**Tests.** `TestEachPartOfTheRuleIsNecessary`, `TestBudgetAboveMaxFaultCountIsRejected`.
