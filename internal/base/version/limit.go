package version

// Limit is what a voter has reported about the rise of the cluster version. The zero value is that of a voter
// with no open connection, which may have been rolled back since its last report.
type Limit struct {
	// Build is the protocol version of the connection to the voter.
	Build Protocol
	// Accepted is the highest cluster version that the voter accepts. hold_cluster_version keeps it below Build.
	Accepted Protocol
	// HasOtherMembers means that the voter has another member list than this one, with the same version number.
	HasOtherMembers bool
	// HasRivalQuorum also means that a majority of that list's voters can be disjoint from one of this list's.
	HasRivalQuorum bool
}

// GetPermitted returns the highest cluster version that the leader may log as far as this voter is concerned.
func (l Limit) GetPermitted() Protocol {
	if l.HasOtherMembers {
		return min(l.Accepted, V2)
	}
	return l.Accepted
}
