// Package core is the protocol of one voter, as a deterministic state machine: Raft, the quorum
// rule, verification, copying and reads. It has no I/O, goroutines, clock or global randomness,
// so equal inputs give equal outputs. docs/consensus.md states the rules R1 to R13.
//
// It has two parts, which a driver may run on different goroutines:
//
//   - Machine takes events, and calls a Host and its Links, none of which may block.
//   - Storage performs the steps that need the Disk, in the order that makes them crash-safe.
//
// The driver's duties:
//
//  1. Pass the result of Storage.Open to New.
//  2. Pass the jobs of Host.QueueWrite to Storage.Write and then to Machine.FinishWrites, in order.
//  3. Apply the jobs of Host.QueueApply and pass them to Machine.FinishApplies, in order.
//  4. After Host.StartCopy, finish the queued writes, abandon the queued applies, and report neither.
//     Then copy committed entries from other voters, with Storage.PrepareReplace before and
//     Storage.RecordCopy after each step, until the latter or Host.StopCopy ends the copy.
//     Pass the result of Storage.Load to Machine.FinishCopy.
//  5. Call Machine.Flush after each event, or after each batch of events.
//  6. Never call the Machine from within a Host, a Link or a callback.
package core
