package core

// A voter that lacks more than 1/copyThresholdDivisor of Config.TailBytes copies, if the others are a quorum.
const copyThresholdDivisor = 8

// hasQuorumWithout reports whether a majority can commit the next entry while excluded is behind.
// It compares the match indexes of the last tick, so it must run on a tick.
func (rt *router) hasQuorumWithout(excluded *peer) bool {
	currentCount := rt.countOtherVoters(func(p *peer) bool {
		hasCommitted := p.route.progress.Match >= rt.raft.getCommitIndex()
		return p != excluded && hasCommitted && !p.isUnhealthy && rt.isResponding(p)
	})
	return 1+currentCount >= rt.getMajority()
}

// redirectProbe returns nil, or a message in place of probe that makes recipient copy (R8) if it is far behind. The
// feed prefers a source that does not lead, and one in the same site, so the backlog stays off the leader's uplink.
func (rt *router) redirectProbe(recipient *peer, probe *Message) *Message {
	hasOtherSource := recipient.route.canYield && len(rt.voters) > 1
	if !hasOtherSource {
		return nil
	}
	// A copy ends at the resume index. The margin before it lets the leader advance until the next probe.
	required := rt.raft.getLog().findEntryBefore(rt.raft.getResumeIndex(), rt.config.TailBytes/copyThresholdDivisor)
	if probe.Index >= required.Index {
		return nil
	}
	behind := *probe
	behind.Kind, behind.Index, behind.LogTerm, behind.Entries = KindBehind, required.Index, required.Term, nil
	return &behind
}
