# `wait` failed for a healthy idle leaf
Area: operation

**Found by** an independent model tester. `wait truck-7` reported "it is at log index 2 of 3" for up to 5 minutes after a write outside the prefixes of the leaf.

**Cause.** The command compared the log index of the status before it called `ConfirmCurrent`, and only that call makes an idle leaf ask for a newer index.

**Fix.** The comparison only explains a lag, so an idle leaf skips it. `ConfirmCurrent` still decides.

**Cost.** None.

**Tests.** `TestWaitAcceptsAMeteredLeafAfterAWriteOutsideItsPrefixes`.
