package service

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/replication/consensus"
)

// voterHealth implements kv.VoterHealth on the leader.
type voterHealth struct{ config *Config }

// findPeer returns the zero value if key is not that of another voter.
func (h voterHealth) findPeer(key identity.Key) consensus.PeerProgress {
	for _, peer := range h.config.Consensus.GetStatus().Peers {
		if peer.Key == key {
			return peer
		}
	}
	return consensus.PeerProgress{}
}

func (h voterHealth) IsActive(key identity.Key) bool {
	return key == h.config.Self || h.findPeer(key).IsActive
}

func (h voterHealth) IsVerifying(key identity.Key) bool { return h.findPeer(key).IsVerifying }

func (h voterHealth) IsStalled(key identity.Key) bool { return h.findPeer(key).IsStalled }

func (h voterHealth) GetVersionLimit(key identity.Key) version.Limit {
	return h.config.GetVersionLimit(key)
}

func (h voterHealth) IsCaughtUp(key identity.Key) bool {
	status := h.config.Consensus.GetStatus()
	return slices.ContainsFunc(status.Peers, func(peer consensus.PeerProgress) bool {
		return peer.Key == key && peer.IsCaughtUp(status.CommitIndex)
	})
}

func (h voterHealth) FindVoterLink(membersVersion uint64) (voterchain.Link, bool) {
	return h.config.FindVoterLink(membersVersion)
}
