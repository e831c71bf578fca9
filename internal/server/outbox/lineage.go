package outbox

import "github.com/delvane/peerlog/internal/format/queued"

// rejectUnverified replaces the outcome of each of writes that the cluster has taken for a repetition, unless the
// lineages show that it is one. If another copy of the leaf has uploaded in their epoch, it also ends that epoch.
func (s *Store) rejectUnverified(writes []queued.Entry, frontier *queued.Frontier) error {
	if len(writes) == 0 || frontier.Sequence == 0 {
		return nil
	}
	epochNumber := writes[0].Epoch.Number
	verifiedSequence, err := s.findVerifiedSequence(epochNumber, frontier)
	if err != nil || verifiedSequence == frontier.Sequence {
		return err
	}
	for index := range writes {
		write := &writes[index]
		isUnverified := write.FirstSequence > verifiedSequence && write.FirstSequence <= frontier.Sequence
		if isUnverified && !frontier.IsLatest(write.Writes[0].QueuedUnixMillis, write.FirstSequence) {
			write.Refusal = newUnknownOutcome("the write has a position that another copy of the leaf has uploaded")
		}
	}
	return s.Resolve(nil, epochNumber+1)
}

// findVerifiedSequence returns the highest pending sequence through which this disk has the writes that frontier
// describes, or 0.
func (s *Store) findVerifiedSequence(epochNumber uint64, frontier *queued.Frontier) (verifiedSequence uint64, _ error) {
	position := queued.Position{EpochNumber: epochNumber, Sequence: frontier.GetSequenceBeforeLineages()}
	for position.Sequence < frontier.Sequence {
		writes, err := s.readPending(position)
		if len(writes) == 0 || writes[0].Epoch.Number != epochNumber {
			return verifiedSequence, err
		}
		for index := range writes {
			write := &writes[index]
			position = write.GetPosition(0)
			if !write.IsRejected() && frontier.HasLineage(position.Sequence, write.Writes[0].ComputeNextLineage()) {
				verifiedSequence = position.Sequence
			}
		}
	}
	return verifiedSequence, nil
}
