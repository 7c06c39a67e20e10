# An import stayed invisible after a drain's replacement was lost

- **Found by:** an independent tester (a model) of the planner's latest fixes.
- **Symptom:** In a migration, a drained worker's adopted copy was replaced, and the replacement's worker died. The import waited for `migration finish`.
- **Cause:** Since c70d7b5, the adopted copy is retired. A migration withholds the download, and a draining worker's retired copy was not reused.
- **Fix:** That copy is adopted again.
- **Cost:** The drain replaces it a second time.
- **Test:** `TestImportReadoptsADrainedCopyWhoseReplacementIsLost`.
