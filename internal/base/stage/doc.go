// Package stage names the stages of a write on a voter, and creates their histograms. The stages are:
//
//   - queue (leader): the wait of the batch's oldest write, which includes up to 1 ms of batching.
//   - evaluate, encode (leader): the evaluation of the batch, and then its compression and append.
//   - quorum (leader): the time from the append until a quorum has synced it, with the round trip.
//   - append_leg (other voters): the delay of an append beyond the fastest recent one. It shows a slow path or a
//     stalled machine.
//   - sync_queue, sync (every voter): the wait for the previous sync, and then the write and its sync.
//   - apply_queue, apply (every voter): the wait of committed entries for the store, and then their application.
package stage
