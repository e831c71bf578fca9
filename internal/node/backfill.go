package node

import (
	"context"
	"fmt"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/retention"
)

// startBackfill makes the node copy the log that it lacks, and offer its own if it has every key.
// It must precede the front ends, whose readers would otherwise take a gap for permanent.
func (i *instance) startBackfill() {
	if i.config.Role == membership.RoleRelay {
		return
	}
	i.loadJoinIndex()
	i.store.EnableBackfill(i.obeysFloor)
	config := backfill.Config{
		Transport: i.transport, Store: i.store, IsCurrent: i.isCurrent, Logger: i.logger, Registerer: i.registry,
	}
	if i.subscriber != nil {
		config.GetUpstream = func() identity.Key { return i.subscriber.GetStatus().Upstream }
	}
	i.filler = backfill.Start(config)
	i.onStop(i.filler.Close)
	if !i.config.Role.IsFullReplica() {
		return
	}
	serverConfig := backfill.ServerConfig{
		Transport: i.transport, Store: i.store, IsServing: i.isVerified, IsLeader: i.isLeader, Registerer: i.registry,
	}
	if i.obeysFloor {
		i.startRetentionMonitor()
		serverConfig.BuildReport = i.retention.BuildReport
	}
	i.onStop(backfill.NewServer(serverConfig).Close)
}

func (i *instance) queryRetentionReport(
	ctx context.Context, voter identity.Key, minRaftIndex uint64,
) (retention.Report, error) {
	return backfill.QueryReport(ctx, i.transport, voter, minRaftIndex)
}

func (i *instance) startRetentionMonitor() {
	i.retention = retention.StartMonitor(retention.Config{
		Self: i.transport.Self(), Store: i.store, ConfiguredBytes: i.config.RetentionBytes,
		QueryReport: i.queryRetentionReport, IsLeader: i.isLeader, IsServing: i.isVerified,
		Logger: i.logger, Registerer: i.registry,
	})
	i.onStop(i.retention.Close)
}

// isVerified reports whether the node is safe to copy from. A voter needs no leader for that.
func (i *instance) isVerified() bool {
	if i.consensus != nil {
		return i.consensus.GetStatus().IsVerified
	}
	return i.subscriber.CheckReadable() == nil
}

// isCurrent reports whether the node is verified and follows the log with no backlog.
func (i *instance) isCurrent() bool {
	if i.consensus != nil {
		return i.isVerified() && i.consensus.GetStatus().State != consensus.StateCatchingUp
	}
	return i.isVerified() && i.subscriber.GetStatus().State == feed.StateLive
}

func (i *instance) addBackfillStatus(status *Status) {
	if i.filler == nil {
		return
	}
	oldest := i.filler.GetOldest()
	status.OldestLogIndex, status.OldestTime = oldest.LogIndex, oldest.Time
	status.Backfill = new(i.filler.GetStatus())
	if i.retention != nil {
		status.Retention = new(i.retention.GetStatus())
		status.Archives = i.retention.ListArchives()
	}
}

func formatBackfill(status *backfill.Status) string {
	text := fmt.Sprintf("copying older log entries, %s so far", units.FormatBytes(float64(status.ReceivedBytes)))
	if status.Error != "" {
		return text + "; " + status.Error
	}
	return text
}
