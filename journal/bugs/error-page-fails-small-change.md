# An error page failed the change of a small object

- **Found by:** an independent tester (a model) of the fixes to workers and origin objects.
- **Symptom:** A maintenance page with status 200 and no Content-Length failed a valid import of 1 kB.
- **Cause:** The reader reported the excess only after the whole range, so the worker hashed the page's prefix.
- **Fix:** The last bytes of a range are withheld until the body has ended. A complete response with status 200 that is too short is an access failure too, so that nobody resumes from its bytes.
- **Cost:** None.
- **Test:** `TestErrorPageWithoutContentLengthIsAccessFailure`.
