# A stalled object check started again at its first byte

- **Found by:** a model, by reading the code.
- **Symptom:** A change stayed pending if the origin stalled in every response for its object.
- **Cause:** The stall timeout cancelled the whole check, and only a cut response was resumed.
- **Fix:** The timeout ends one response, which is resumed if it has delivered a byte.
- **Cost:** None.
- **Test:** `TestStalledObjectCheckResumes`.
