# An outbox stopped for good on a flapping link, or with an empty replica
Area: clients

**Found by** two independent model testers. A write of 200 KB never arrived over a link that was up for 10 s and down for 18 s. And a leaf whose outbox took the space for its first snapshot uploaded nothing.

**Cause.** An upload was one frame, which started again after each outage. The uploader took its name and its peer from the member list, which comes with the snapshot.

**Fix.** From version 4 on, a large upload is sent in parts of 8 KiB. The upstream keeps the parts of one interrupted upload for each leaf, and says where to continue.
A leaf with no member list uploads through its seeds, under the name in its segments, which the leader verifies.

**Cost.** An upload above 64 KiB takes one more round trip. An upstream holds up to 64 MiB of parts, and drops the oldest. A leaf that changes its upstream starts again there.

**Tests.** `TestLargeQueuedWriteIsUploadedAcrossOutages` and `TestLeafWithNoMemberListUploads`.
