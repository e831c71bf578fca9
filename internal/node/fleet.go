package node

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// startFleet makes the node's state available to peerlog status and to the status page.
func (i *instance) startFleet() {
	getLogIndex := func() uint64 { return i.store.Position().LogIndex }
	config := fleet.Config{Transport: i.transport, GetReport: i.getReport, GetLogIndex: getLogIndex, Logger: i.logger}
	config.Projections = i.store.Projections()
	if i.role.IsFullReplica() {
		config.GetAppliedMembers = i.store.Members
	}
	if i.consensus != nil {
		sampler := fleet.StartWriteSampler(i.isLeader, getLogIndex, i.service.GetCommitHistogram())
		i.onStop(sampler.Close)
		config.GetVoterReport = func() fleet.VoterReport { return i.getVoterReport(sampler) }
		config.EstimateReplicaBytes = i.estimateReplicaBytes
	}
	i.fleet = fleet.Start(config)
	i.onStop(i.fleet.Close)
}

// recordPoll runs only once the transport has started, which follows startFleet.
func (i *instance) recordPoll(poll feed.Poll) {
	if poll.Staleness == feed.UnknownStaleness {
		poll.Staleness = -1
	}
	i.fleet.RenewReport(poll.Leaf, poll.LogIndex, poll.Interval, poll.Staleness)
}

func (i *instance) isLeader() bool { return i.consensus != nil && i.consensus.GetStatus().IsLeader }

// formatFleetNote returns the node's note in peerlog status. That of a ready node starts with its warnings.
func (s *Status) formatFleetNote() string {
	joinNotes := func(notes ...string) string {
		return strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
	}
	note, warnings := s.FormatNote(), joinNotes(append(s.ListWarnings(), s.BlockedRise)...)
	isBackfillStalled := s.Backfill != nil && s.Backfill.GapCount > 0 && s.Backfill.Error != ""
	if s.IsReady && (warnings != "" || isBackfillStalled) {
		return fleet.WarningPrefix + joinNotes(warnings, note)
	}
	return cmp.Or(note, warnings, joinNotes(s.Replacement.FormatNote(s.Time), s.FormatHandover()))
}

func (i *instance) getReport() fleet.Report {
	status := i.getReplicaStatus()
	report := fleet.Report{
		Key: status.Key, Version: status.Version, IsReady: status.IsReady, Note: status.formatFleetNote(),
	}
	if len(status.KeyWarnings) > 0 {
		status.KeyWarnings = nil
		report.RestrictedNote = new(status.formatFleetNote())
	}
	if status.Role != membership.RoleRelay { // its index moves only with the member list
		report.LogIndex = status.LogIndex
	}
	report.OldestLogIndex, report.OldestTime = status.OldestLogIndex, status.OldestTime
	if leader, _ := i.getLeader(); leader != status.Key {
		report.Upstream = leader
	}
	if status.Feed != nil {
		report.Upstream, report.IsCatchingUp = status.Feed.Upstream, status.Feed.CatchUp != nil
		report.PollInterval = time.Duration(status.Feed.PollSeconds * float64(time.Second))
		report.SubscriptionCount = status.Feed.SubscriptionCount
		if status.Feed.State == feed.StateDiskFull { // without an upstream, the report would reach nobody
			report.Upstream, report.HasFailed, report.Note = status.Feed.LastUpstream, true, status.Feed.Error
		}
	}
	if i.hasStaleness() {
		report.Staleness = time.Duration(status.Feed.StalenessSeconds * float64(time.Second))
	}
	peer, _ := i.transport.GetPeer(report.Upstream)
	for _, connection := range peer.Connections { // the data lane comes last
		if connection.State == transport.StateActive {
			report.Relay, report.RTT = connection.Relay, connection.RTT
		}
	}
	return report
}

func (i *instance) getVoterReport(sampler *fleet.WriteSampler) fleet.VoterReport {
	status, headroom := i.consensus.GetStatus(), i.store.GetDiskHeadroom()
	report := fleet.VoterReport{
		RaftState: status.State, Term: status.Term, IsLeader: status.IsLeader,
		ContactAges: map[identity.Key]time.Duration{}, Writes: sampler.ListSamples(),
		DiskHeadroomBytes: headroom.Bytes, IsFreeingLog: headroom.IsFreeingLog,
	}
	for _, voter := range i.transport.Members().FilterByRole(membership.RoleVoter) {
		if peer, _ := i.transport.GetPeer(voter.Key); !peer.LastContact.IsZero() {
			report.ContactAges[voter.Key] = time.Since(peer.LastContact)
		}
	}
	return report
}

func (p *process) getFleetView() (*fleet.View, error) {
	if running := p.instance.Load(); running != nil {
		return running.fleet.GetView()
	}
	return nil, *p.problem.Load()
}
