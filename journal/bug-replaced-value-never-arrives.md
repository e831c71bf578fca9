# A read never ended if its value was replaced between broken connections
Area: feed

**Found by** the model that made [interrupted messages resume](bug-message-outlasts-connection.md), as a limit of that fix.

**Cause.** Each attempt read the newest value, so it shared no chunk with the last.

**Fix.** After two interrupted responses, `Get` or the first page of a scan asks for the current log index, with the caller's consistency, and then reads at that index.
If the index leaves the history window, the read continues with the newest value. My first version chose a new index each time, and never gave up on real processes.

**Left.** A read that outlasts the history window (`message_outlasts_connection`), and the reads of a `Txn`, whose compares cannot run at a past index (`interrupted_txn_read`).

**Cost.** One more round trip for each read that two such interruptions have hit.

**Test.** `TestInterruptedReadEndsWhileItsValueIsReplaced` in the simulation.
