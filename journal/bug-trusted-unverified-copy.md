# `trust_disk_offline` served a copy that the node had refused to serve
Area: feed

**Found by** an independent model tester.

**Symptom.** A leaf with a new disk copied a depot that was cut off, and rightly refused reads. After a restart it served that older state.

**Cause.** The setting trusted any store that was not empty. Nothing on the disk said whether the copy had ever been confirmed.

**Fix.** A follower or leaf that starts empty, or behind its marker, creates `replica/unverified`, and removes it before its first read. The setting
does not trust a replica with that file.

**Cost.** Two syncs at a first start. The first release ignores the file, and its copies have none, so they stay trusted.

**Test.** `TestTrustedDiskDoesNotServeAnUnverifiedCopy`.
