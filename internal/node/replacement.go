package node

import (
	"cmp"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/replication/replacement"
)

// startReplacement runs on a voter, and must precede the front ends.
func (i *instance) startReplacement() {
	i.replacement = replacement.StartMonitor(replacement.Config{
		Self:        i.transport.Self(),
		Store:       i.store,
		Mode:        i.config.ReplacementMode,
		Delay:       cmp.Or(i.config.ReplacementDelay.Duration, replacement.DefaultDelay),
		GetLeader:   func() identity.Key { return i.consensus.GetStatus().Leader },
		IsUp:        i.isVoterUp,
		QueryReport: i.queryRetentionReport,
		Logger:      i.logger,
		Registerer:  i.registry,
	})
	i.onStop(i.replacement.Close)
}

// isVoterUp implements replacement.Config.IsUp. A voter that only lags is up, because it still votes.
func (i *instance) isVoterUp(key identity.Key) bool {
	status := i.consensus.GetStatus()
	if !status.IsLeader {
		peer, _ := i.transport.GetPeer(key)
		return peer.IsResponsive
	}
	for _, peer := range status.Peers {
		if peer.Key == key {
			return peer.IsActive && !peer.IsStalled && (!peer.IsLearner || peer.IsCaughtUp(status.CommitIndex))
		}
	}
	return false
}
