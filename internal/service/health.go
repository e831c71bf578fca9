package service

import (
	"slices"

	"github.com/delvane/peerlog/internal/consensus"
	"github.com/delvane/peerlog/internal/identity"
)

// maxLearnerLag is about half a second of batches at the highest batch rate.
const maxLearnerLag = 500

// voterHealth implements kv.VoterHealth on the leader.
type voterHealth struct{ config *Config }

func (h voterHealth) IsActive(key identity.Key) bool {
	return key == h.config.Self || slices.ContainsFunc(h.config.Consensus.GetStatus().Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsActive
	})
}

func (h voterHealth) IsCaughtUp(key identity.Key) bool {
	status := h.config.Consensus.GetStatus()
	return slices.ContainsFunc(status.Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsActive && peer.MatchIndex > 0 && peer.MatchIndex+maxLearnerLag >= status.CommitIndex
	})
}
