# Short filters starved long ones, and a wide table held a processor

**Found by** an independent tester (a model) of filters and guards.

**Symptom.** Beside 12 short filters, one of 0.6 s had not finished after 60 s. A table of 150,000 columns computed for over 30 s after its client had gone.

**Cause.** Short scans had strict priority. Finding each column searched all others, and never yielded.

**Fix.** Long scans get every fourth slice, and the clients of each class take turns. Columns are indexed by name.

**Cost.** Short filters lose up to a quarter of the processors to long ones.

**Tests.** `TestEveryClientAndLongScanGetsProcessors`, `TestWideTableIsPlannedInLinearTime`.
