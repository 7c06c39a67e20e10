# A truncated Parquet file passed if a padded one followed it

**Found by** a developer (a model), while fixing a related bug.

**Symptom.** The concatenation was accepted if the last footer left bytes undescribed, although its offsets pointed into the first file.

**Cause.** The search needed either the trailer of the first file or the exact start of the last.

**Fix.** A magic number in the searched range is the start of a file if the last column's offset, counted from there, leads to a page header.

**Cost.** At most 64 reads of three bytes. Further magic numbers are not examined.

**Tests.** `TestValidatorNamesTheDefectOfAParquetFile`, `TestValidatorAcceptsAParquetFileInsideAValue`.
