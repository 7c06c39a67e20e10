# Idle files used every descriptor

- **Found by:** an independent tester (a model) of earlier reports.
- **Symptom:** With a limit of 1,024 descriptors, a worker stopped serving after about 500 chunks.
- **Cause:** It kept 512 copies open, with two descriptors each.
- **Fix:** Idle copies use at most a quarter of the limit.
- **Cost:** Under a limit below 4,096, copies are reopened more often.
- **Test:** `TestIdleFilesStayWithinTheDescriptorLimit`.
