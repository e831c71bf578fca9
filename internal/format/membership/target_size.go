package membership

// The list alone does not say how many voters it should have. Five configured voters and two promoted standbys are
// right if an admin has removed two of seven, and two too many if the admin has since added two new voters.
// So the size from before a promotion is recorded as the target size, until the list has returned to it.

// countConfiguredVoters returns the voters that an admin has chosen: with the demoted ones, and without the standbys,
// the vacant seats and the admin's learners.
func (l *List) countConfiguredVoters() (count int) {
	for _, member := range l.ListVotersWithDemoted() {
		if member.IsConfiguredVoter() {
			count++
		}
	}
	return count
}

// IsConfiguredVoter reports whether an admin has chosen the member as a voter, and it votes or has voted.
func (m *Member) IsConfiguredVoter() bool {
	return m.Demoted || m.IsVoting() && !m.StandbyVoter && !m.IsVacantSeat()
}

// ExceedsTargetSize reports whether l has a surplus under targetSize, which a leader of version 3 may have outdated.
func (l *List) ExceedsTargetSize(targetSize int) bool {
	return targetSize > 0 && l.CountVoters() > max(targetSize, l.countConfiguredVoters())
}

// ComputeTargetSize returns the target size after the change from previous, whose own is targetSize, to next.
// The result is 0 unless next has more voters than it should.
func ComputeTargetSize(previous, next *List, targetSize int) int {
	if !previous.ExceedsTargetSize(targetSize) {
		targetSize = previous.CountVoters()
		if targetSize%2 == 0 && targetSize > previous.countConfiguredVoters() {
			targetSize++ // an exchange has demoted first, and a promotion completes it
		}
	}
	if !next.ExceedsTargetSize(targetSize) {
		return 0
	}
	return targetSize
}
