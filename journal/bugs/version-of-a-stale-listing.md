# The version of a stale listing expires

A history of parts reported two reads with `version_expired`, 23 and 29 s after their listing, under a `max_query_duration` of 30 s.

The product was right. The listing had `allow_stale=true`, and came from a gateway whose lease had ended. One version was replaced by second 93, listed at 104, and expired at 127, which is one retention after its replacement. The manual promises a stale answer only for as long as workers hold the versions.

For a stale listing, the checker now counts from the last answer under a lease that had no later snapshot. It still compares the bytes of each read, and `TestExemptionsHideNoViolation` has the case.
