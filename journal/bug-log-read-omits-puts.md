# `log read` printed appended events without the puts beside them
Area: clients

**Found by** an independent model tester, twice in a recorded history. It repeated on real processes when the only voter with the older log returned during the command.

**Cause.** A restore keeps only appended events, so `log read` asks again for those alone if a range is refused. A voter that returned between the two watches served
the second from its complete log. The command omitted that range's puts and deletes, said that they were not retained, and exited with 0.

**Fix.** Before such a watch prints its first event, the command checks that this log index is still refused with its puts and deletes. If not, it reads the range again in full.

**Cost.** One more watch for each range of events that a restore kept.

**Test.** `TestLogReadOmitsNoPutIfTheOnlyHolderReturns`.
