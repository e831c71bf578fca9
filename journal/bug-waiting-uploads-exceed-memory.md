# Waiting uploads count against no memory limit
Area: clients

**Found by** an independent model tester. While the leader was paused, 120 leaves with one queued write of 1.5 MB each took a feed server that plans with 100 MB to 270 MB.

**Cause.** An upstream read each upload, and then let it wait for its turn with no limit.

**Fix.** It reserves each frame of an upload from a tenth of its memory, and refuses the upload as overloaded if that is used. The kept parts of interrupted uploads have the same bound.
Leaving the upload unread would not help, because its stream buffers 2 MiB.

**Cost.** A refused leaf sends its upload again, apart from the parts that the upstream has kept.

**That was not enough on a busy machine.** A leaf sent all of its parts at once, and they waited in the stream's buffer, which no limit counted, until the handler ran and refused them. The assembled copy also grew by doubling.
The start of a large upload now announces its size. The upstream reserves and allocates that before it asks for any part, and counts unread input toward `unread_bytes`, which covers the leaves of version 3. The same 120 uploads now reach 93 MB.

**Tests.** `TestUpstreamRefusesUploadsBeyondItsMemory` and `TestUpstreamRefusesALargeUploadBeforeItsFirstPart`.
