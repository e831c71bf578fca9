# Previous values were omitted in silence
Area: clients

**Found by** an independent model tester. `log read --previous` of an older range delete had no old values, and exited with 0.

**Cause.** A value outside the history window looked like a key that had not existed.

**Fix.** Such an event is marked with `IsPreviousUnavailable`. `peerlog undo` takes old values from the log or a backup.

**Cost.** One new field of an event.

**Tests.** `TestPreviousValueIsNeverOmittedSilently` and `TestPreviousValueOutsideWindowIsRecognizable`.
