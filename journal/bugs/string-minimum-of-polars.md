# A string minimum of polars hid rows

**Found by** an independent tester (a model) of the filters, with the default settings of polars 0.20 to 1.36. v0.4.0 has the bug.

**Symptom.** A filter on a string column gave status 200 with 1,301 of 3,136 rows.

**Cause.** That writer omits a page from its row group's minimum if the page's own is a prefix of that, such as an empty string. The scan trusted the minimum.

**Fix.** The string bounds of a row group of polars exclude nothing, because its files state no version. Those of its pages still do.

**Cost.** A filter reads the column, or its page index, in every row group of such a file.

**Limit.** The scan still trusts the other bounds and Bloom filters that nothing in a file contradicts, so a further writer's defect can hide rows. Only reading every column at publication would exclude that.

**Test.** `TestStringMinimumOfPolarsExcludesNoRow`.
