package service

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/replication/consensus"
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

func (h voterHealth) IsVerifying(key identity.Key) bool {
	return slices.ContainsFunc(h.config.Consensus.GetStatus().Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsVerifying
	})
}

func (h voterHealth) IsStalled(key identity.Key) bool {
	return slices.ContainsFunc(h.config.Consensus.GetStatus().Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsStalled
	})
}

func (h voterHealth) GetMaxClusterVersion(key identity.Key) version.Protocol {
	return h.config.GetMaxClusterVersion(key)
}

func (h voterHealth) IsCaughtUp(key identity.Key) bool {
	status := h.config.Consensus.GetStatus()
	return slices.ContainsFunc(status.Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsActive && peer.MatchIndex > 0 && peer.MatchIndex+maxLearnerLag >= status.CommitIndex
	})
}

func (h voterHealth) FindVoterLink(membersVersion uint64) (voterchain.Link, bool) {
	return h.config.FindVoterLink(membersVersion)
}
