# A refused first import gave no warning

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** An import from a plain HTTP origin that answers 404 stayed pending, and `status` showed no problem.
- **Cause:** Without a readable object on the host, [a 404 fails no change](refusal-fails-change.md), and only the change named the error.
- **Fix:** After three failed checks of a pending version's object, `status` names the change and the error. The change still waits, because a proxy without a backend gives the same answer.
- **Cost:** None.
- **Test:** `TestStatusWarnsOfAChangeWhoseObjectIsUnreadable`.
