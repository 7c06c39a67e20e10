# A follower behind a slow link never caught up

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** At 4 Mbit/s, it received the same 13 MB again and again.

**Cause.** A request held 64 entries of any size, and had a fixed timeout of 25 s.

**Fix.** A request holds at most 1 MiB, or one entry, and each 16 KiB extends its deadline by a second. A large request can also delay the status queries, whose failure closes idle connections; its repetition is exempt from that.

**Cost.** Catching up takes one round trip for each MiB.

**Tests.** `TestFollowerCatchesUpOverASlowLink`.
