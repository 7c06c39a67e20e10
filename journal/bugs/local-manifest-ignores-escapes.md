# `chunk manifest --local` did not decode a URL

**Found by** an independent tester (a model) of the clients.

**Symptom.** For `a%20b.jsonl`, it read the file of that name, whereas the origin serves `a b.jsonl`.

**Cause.** The URL's rest became the path unchanged.

**Fix.** The path of an HTTP URL is decoded. An S3 key stays literal, as for the origin.

**Test.** `TestLocalPathDecodesTheEscapesOfAnHTTPURL`.
