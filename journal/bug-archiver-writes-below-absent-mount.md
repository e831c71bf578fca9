# The archiver wrote below an absent mount
Area: backup

**Found by** an independent model tester. While the volume of a `file://` archive was unmounted, the running archiver created its directories below the mount point, wrote segments there, and moved its hold. The archive kept a gap.

**Cause.** Each upload created its directory, and nothing checked that the store was still the same.

**Fix.** The archiver reads the archive's `id` before and after each write. A missing or different one is a failure of the store, which it retries, so the hold stays.

**Cost.** Four small reads for each segment.

**Test.** `TestArchiverReportsNoSegmentThatItWroteBelowAnAbsentMount`.
