# A watch on a new voter with a full disk ended as compacted

**Open.** It was seen once, and has no test.

**Found by** a checked run of client calls under random faults.

**Symptom.** A new voter installed a snapshot at index 18731, and its disk was filled 1.3 s later. A Go watch there, from index 18304, then ended with
"the oldest available index is 18732", although that range was within the retention. No event was lost, and the watch did not skip any in silence.

**Likely cause.** A full disk lowers the voter's retention, so it no longer expects to copy the older log. This was not traced, and no fix was tried.
