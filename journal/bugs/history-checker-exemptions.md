# The history checker accepted wrong answers

- **Found by:** an independent reviewer (a model) of the tests that had been eased, with planted violations.
- **Symptom:** Any bytes passed in a key range or an engine answer while a change of any keys spanned a recovery. So did two consecutive polls that both omitted a correction, a stale read that failed beside an intact holder, any error of a stale gateway of v0.3.0, and a lease that ended with three of five workers upgraded and healthy.
- **Cause:** Each exemption was wider than the case that it was added for, and no test planted a violation inside it.
- **Fix:** An answer must equal its snapshot, with some subset of the renumbered changes that no other answer rules out. Each chain of polls must list a renumbered write. A version read counts only its listed holders. v0.3.0 may give only `stale_snapshot`, for a replaced version. Only recorded faults reduce the upgraded majority.
- **Then still loose:** Other stale reads recorded no holders, and any scheduler fault but an archive outage excused `stale_snapshot`. [Both were narrowed](history-excuses-unrelated-faults.md).
- **Cost:** None. The stricter checker found no violation in the histories of the default seed, also with `-upgrade`.
- **Tests:** `TestExemptionsHideNoViolation`.
