# Inherited extra replicas kept a change from its floor

- **Found by:** an independent tester (a model) of the core.
- **Symptom:** A small hot chunk was split into eight large ones, whose floor needed 78% of the fleet. The change was suspended and retried forever.
- **Cause:** Each addition inherited extra replicas whatever its size, and kept them through a suspension. Admission counted only the floor.
- **Fix:** A change inherits extras only if they fit in half of the spare space, and only at its first start. A later start removes them.
- **Cost:** Otherwise a hot chunk's correction gets its extra replicas only once it is visible.
- **Test:** `TestInheritedExtrasLeaveSpaceForTheFloor`.
