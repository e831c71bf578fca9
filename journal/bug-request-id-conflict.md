# A reused request ID was "safe to try again"
Area: writes

**Found by** an independent model tester that built a dispatch system on the Go client. An ID with another payload was reported as not applied
although its first use had applied. A repeated claim succeeded while another worker owned the job.

**Cause.** A conflict shared the error of a refusal, and a replay looked like a new result.

**Fix.** A conflict is `ErrRequestIDConflict`, and a replay has `IsReplay`. `Claim` takes a job in one write.

**Cost.** A new exit code and gRPC code, and 9 bytes for each stored outcome.

**Tests.** `TestRequestIDConflictIsItsOwnOutcome`, `TestOwnRetryIsNotAReplay` and `TestFormerOwnerOfAJobCannotCompleteIt`.
