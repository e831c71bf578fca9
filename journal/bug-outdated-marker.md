# A voter that returned to its first machine was verified by an outdated marker
Area: consensus

**Found by** an independent model tester, on real processes.

**Symptom.** A voter moved to another machine, acknowledged a write there, and returned to its old disk. It completed a majority at once, the write was lost, and its log index was issued again.

**Cause.** A marker lasts until its machine reboots, and nothing voided it when the key ran elsewhere.

**Fix.** Each unverified process logs a start ID, which its marker and its responses carry. A response counts as verified only if it has the sender's last start in the counting node's log.

**Cost.** The message header and the start entry are new, so only a move at cluster version 2 is detected. The returned voter counts as one undetected old disk: in the first case, writes wait for the third voter.

**Test.** `TestOutdatedMarkerOfMovedVoterCompletesNoQuorum`, which fails with the patch `no-start-check`.
