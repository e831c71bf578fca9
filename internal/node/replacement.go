package node

import (
	"cmp"
	"context"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/replacement"
	"github.com/delvane/peerlog/internal/replication/retention"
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
		QueryReport: i.queryCandidateReport,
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

// queryCandidateReport refuses a follower below the cluster version, which would exit as soon as it became a learner.
func (i *instance) queryCandidateReport(
	ctx context.Context, follower identity.Key, minRaftIndex uint64,
) (retention.Report, error) {
	report, err := i.queryRetentionReport(ctx, follower, minRaftIndex)
	if peerVersion := i.transport.GetPeerVersion(follower); err == nil && peerVersion < i.store.ClusterVersion() {
		return retention.Report{}, fmt.Errorf("the follower has version %d, which is below the cluster version", peerVersion)
	}
	return report, err
}

// listOutdatedCandidates returns a warning for each follower that queryCandidateReport refuses.
func listOutdatedCandidates(
	members *membership.List, clusterVersion version.Protocol, getVersion func(identity.Key) version.Protocol,
) (warnings []string) {
	for _, follower := range members.FilterByRole(membership.RoleFollower) {
		if !follower.IsCandidate() {
			continue
		}
		if peerVersion := getVersion(follower.Key); peerVersion != 0 && peerVersion < clusterVersion {
			warnings = append(warnings, fmt.Sprintf("%s runs version %d, and gets no vote until it is upgraded",
				follower.Name, peerVersion))
		}
	}
	return warnings
}
