# A backfill made no progress on short-lived connections
Area: feed

**Found by** an independent model tester. A leaf on a link of 1 Mbit/s changed its address every 5 s. Its feed was live, but it copied no byte of its gap in 90 s.

**Cause.** The source sent each read of 1 MiB as one message, and the requester keeps only whole messages. Followers and voters had the same problem.

**Fix.** The messages of a fetch start at 16 KiB and double up to 1 MiB, as those of snapshots and watches do.
The delay between attempts also grew to 5 s although each made progress, so an attempt that shortens a gap now resets it.

**Cost.** A fetch has about six more messages. A single entry is still never split.

**Test.** `TestShortLivedConnectionMakesProgress`.
