# `OLD=NEW` did not work if OLD lay inside NEW

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A moved chunk was not repaired, and its object was called wrong.

**Cause.** The first matching prefix won.

**Fix.** The longest wins.

**Cost.** None.

**Tests.** `TestLongestPrefixWinsInEitherOrder`.
