# A truck did not report an uploaded write that a succession had lost
Area: clients

**Found by** an independent model tester. A queued write applied, the voters that held it died, and the successor lacked it. The truck had deleted its copy.

**Fix.** The store retains its last 16 resolved segments, up to 4 MiB, and gives their space to new writes when it must. After a succession it asks for the mark of each retained epoch before any other upload, and lists the writes above it as rejected with an unknown outcome. A flush waits for that check.

| Option | Verdict |
|---|---|
| Upload the retained writes again | A write that was rejected, and that its caller has repeated since, could then apply too. |
| Compare log indexes | A succession names the Raft index that it continues, and the leaf knows only log indexes. |
| Query the mark with an unsigned write | Chosen. It needs no new message. |

**Cost.** Up to 4 MiB on each leaf, and one or two small uploads for each retained epoch after a succession. A write that was rejected before can be listed twice. [A later fix](bug-restore-drops-uploaded-write.md) covers older writes, and those that a restore loses.

**Test.** `TestWritesThatASuccessionHasLostAreRejected`.
