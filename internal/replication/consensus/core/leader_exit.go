package core

import "slices"

type ignoredPreVote struct {
	request *Message
	tick    int64
}

// detectLeaderExit ends the wait for a leader whose process has exited. Voters without that evidence still
// ignore pre-votes, so it takes a quorum to depose the leader. If the evidence is false, a heartbeat undoes this.
func (e *election) detectLeaderExit() {
	leader := e.findPeer(e.local.replica.leader)
	if leader == nil || !leader.link.HasExited() {
		return
	}
	e.config.Logger.Info("the leader's address refuses connections", "leader", leader.key.ShortString())
	e.lastLeaderTick = expiredTick
	e.campaignTick = min(e.campaignTick, e.now+e.order.getTurnDelay())
	e.forgetLeader()
	// A candidate that is nearer to the leader had the evidence first.
	ignoredPreVotes := e.ignoredPreVotes
	e.ignoredPreVotes = nil
	for _, ignored := range ignoredPreVotes {
		if e.now-ignored.tick <= ElectionTicks/2 {
			e.handleVoteRequest(ignored.request)
		}
	}
}

func (e *election) recordIgnoredPreVote(request *Message) {
	e.ignoredPreVotes = slices.DeleteFunc(e.ignoredPreVotes, func(ignored ignoredPreVote) bool {
		return ignored.request.From == request.From
	})
	e.ignoredPreVotes = append(e.ignoredPreVotes, ignoredPreVote{request: request, tick: e.now})
}
