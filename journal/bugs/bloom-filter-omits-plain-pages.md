# A Bloom filter of parquet-go hid rows

**Found by** an independent tester (a model) of the filters, in plain use. v0.4.0 has the bug.

**Symptom.** In a file of parquet-go v0.32.1 with `DictionaryMaxBytes`, 26 of 40 filters gave status 200 without their row.

**Cause.** That writer hashes only the dictionary, and omits the pages that follow its overflow. The scan trusted every Bloom filter.

**Fix.** The filter of a column with a dictionary and other data pages is ignored. An application can replace the library's name in `created_by`, so the rule names the three Apache writers that it still trusts, and not the faulty one.

**Cost.** A filter reads such a column in each row group that its bounds permit.

**Test.** `TestBloomFilterOfAnOverflowedDictionaryExcludesNoRow`.
