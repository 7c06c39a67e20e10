# All lone surrogates were equal in a filter

**Found by** an independent tester (a model) of the known issues.

**Symptom.** `\ud800`, `\ud801` and U+FFFD each selected the rows of all three.

**Cause.** encoding/json decodes them alike.

**Fix.** Rows and filters share a decoder that keeps each surrogate. `fields` refuses one, and `FormatCondition` no longer replaces invalid UTF-8.

**Cost.** None.

**Tests.** `TestLoneSurrogatesDiffer`.
