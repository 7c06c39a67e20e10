# Four parameters were misread or ignored

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `--replicas 010` was 8, `dataset set --format auto` did nothing, an empty cursor restarted a listing, and the largest `--to` hid a gap.

**Cause.** pflag reads octal. The other three values equal the code's own marker for an absent one.

**Fix.** Every integer flag is decimal. The others are told from an absent value, and refused or used.

**Cost.** None.

**Tests.** `TestIntegerFlagsAreDecimal`, `TestFlagValuesWithoutEffectAreRefused`, `TestQueryWithoutBoundsReadsEveryRowOrReportsAGap`.
