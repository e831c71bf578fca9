# Jitter kept a follower from catching up
Area: transport

**Found by** an independent model tester. With 60 ms of jitter, a catch-up ran at 0.2 MB/s on a link with no limit.

**Cause.** The pacer took any delay above 24 ms for its own queue.

**Fix.** It calibrates its baseline against the noise. See [pacing-noise](pacing-noise.md).

**Cost.** A slow link with loss gets 86% of its rate instead of 92%, and queues are longer on erratic paths.

**Tests.** `TestPacedStreamOutrunsTheWritesThroughJitter` and `TestPacerDoesNotCollapseOnHostsThatStall`.
