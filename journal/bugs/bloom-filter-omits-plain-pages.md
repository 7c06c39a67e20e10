# Bloom filters of parquet-go and arrow-go hid rows

**Found by** an independent tester (a model) of the filters, in plain use. v0.4.0 has both bugs.

**Symptom.** Filters gave status 200 without their row: 26 of 40 in a file of parquet-go v0.32.1 with `DictionaryMaxBytes`, and all in a dictionary array of arrow-go 18.5 to 18.7.

**Cause.** The former hashes only the dictionary, and omits the pages that follow its overflow. The latter hashes nothing. The scan trusted every Bloom filter.

**Fix.** The filter of a column with a dictionary is ignored. An application can replace the library's name in `created_by`, so the rule names the four writers that it still trusts, and not the faulty ones.

**Cost.** A filter reads such a column in each row group that its bounds permit.

**Test.** `TestBloomFilterOfADictionaryColumnExcludesNoRow`.
