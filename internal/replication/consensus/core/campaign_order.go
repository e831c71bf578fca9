package core

// turnTicks separates the campaigns of two voters. It covers a tick and a one-way delay,
// so a voter has usually yielded to an earlier one before its own turn.
const turnTicks = 2

// campaignOrder orders the campaigns after the loss of a leader.
// No rule of safety depends on it: a campaign is safe at any time.
type campaignOrder struct {
	*voterGroup
	raft    raftView
	matrix  *roundTripMatrix
	monitor *monitor

	// rank counts the voters that campaign before this one. It is computed while the
	// leader is alive, because the estimates of latency have gaps just after its failure.
	rank int64
}

// getTurnDelay returns the ticks from the loss of a leader until this voter's campaign.
func (o *campaignOrder) getTurnDelay() int64 { return o.rank * turnTicks }

// updateRank orders the voters other than the leader by placement, and then by Raft ID.
// One that has recently handed over for its slowness waits until all others have had their turn.
func (o *campaignOrder) updateRank() {
	isPlacementKnown := o.matrix.isLocated(o.self)
	o.rank = int64(o.countOtherVoters(func(p *peer) bool {
		switch {
		case p.id == o.raft.getLeaderID():
			return false
		case !isPlacementKnown:
			return p.id < o.self.id
		case !o.matrix.isLocated(p):
			return false // it is down or unhealthy
		default:
			return o.matrix.isBetterPlaced(p, o.self) || p.id < o.self.id && !o.matrix.isBetterPlaced(o.self, p)
		}
	}))
	if o.monitor.isDemoted() {
		o.rank += int64(len(o.voters))
	}
}
