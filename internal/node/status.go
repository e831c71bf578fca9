package node

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backfill"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/replication/replacement"
	"github.com/delvane/peerlog/internal/replication/retention"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/server/grouplag"
	"github.com/delvane/peerlog/internal/server/service"
)

// Status is the document at /status. Scripts depend on its JSON names.
type Status struct {
	Name      string             `json:"name"`
	Key       identity.Key       `json:"key"`
	Role      membership.Role    `json:"role"`
	Site      string             `json:"site"`
	ClusterID identity.ClusterID `json:"cluster_id"`
	Version   string             `json:"version"`
	// Time is the node's wall time. The leader's is the clock of the log's times.
	Time time.Time `json:"time"`
	// ClusterVersion is the applied cluster version, on a voter or follower.
	ClusterVersion version.Protocol `json:"cluster_version,omitempty"`
	// BlockedRise says, on the leader, which voters keep the cluster version from rising.
	BlockedRise string `json:"blocked_rise,omitempty"`
	IsReady     bool   `json:"ready"`
	// Problem says why the node is not ready.
	Problem string `json:"problem,omitempty"`
	// State is a voter's Raft state, or the feed state of any other node.
	State    string `json:"state"`
	IsLeader bool   `json:"is_leader"`
	// Disk is how far a voter can trust its disk: "lost", "founding", "unverified" or "verified".
	Disk string `json:"disk,omitempty"`
	// AwaitedVoters names the voters that a recovery waits for, and DeclaredLostVoters those that it may omit.
	AwaitedVoters      []string `json:"awaited_voters,omitempty"`
	DeclaredLostVoters []string `json:"declared_lost_voters,omitempty"`
	// Leader is the leader's key, on a voter that knows it.
	Leader string `json:"leader"`
	// HandoverCause says why the voter named Predecessor has handed over to this leader, if it did so by itself.
	HandoverCause string `json:"handover_cause,omitempty"`
	Predecessor   string `json:"predecessor,omitempty"`
	// Term is a voter's current term, or the term of any other node's last entry.
	Term uint64 `json:"term"`
	// LogIndex is applied and readable. It is 0 until the node is first ready,
	// because a restarted node may still be behind what it reported before.
	LogIndex uint64 `json:"log_index"`
	// Upstream is the key of the node that feeds this one, or empty.
	Upstream       string `json:"upstream"`
	HandshakeCount uint64 `json:"handshake_count"`
	RaftIndex      uint64 `json:"raft_index"`
	LogBytes       int64  `json:"log_bytes"`
	MembersVersion uint64 `json:"members_version"`
	// LastEntry ends the log, applied or not, on a voter or follower.
	LastEntry *EntryID `json:"last_entry,omitempty"`
	// OldestLogIndex and OldestTime say how far back the log reaches. Each is omitted if unknown.
	OldestLogIndex uint64    `json:"oldest_log_index,omitempty"`
	OldestTime     time.Time `json:"oldest_time,omitzero"`
	// IsSalvagePending means that the damaged log of a node of version 2 may hold entries that its new log lacks.
	IsSalvagePending bool `json:"salvage_pending,omitempty"`

	// Retention is set on a voter, a standby and a demoted voter.
	Retention *retention.Status `json:"retention,omitempty"`
	// Replacement is set on the leader.
	Replacement *replacement.Status `json:"replacement,omitempty"`

	// ConsumerGroups is set on the leader, and is up to 2 s old.
	ConsumerGroups []grouplag.Status `json:"consumer_groups,omitempty"`
	// Archives is set on the leader, and is up to 1 s old.
	Archives []retention.ArchiveStatus `json:"archives,omitempty"`

	// LimitWarnings has a line for each limit that is nearly or fully used.
	LimitWarnings []string `json:"limit_warnings,omitempty"`
	// ConfigWarnings has a line for each setting that has no effect with the current members.
	ConfigWarnings []string `json:"config_warnings,omitempty"`
	// KeyWarnings has a line for each member whose key two running processes have presented in the last minute.
	KeyWarnings []string `json:"key_warnings,omitempty"`

	Succession *SuccessionStatus `json:"succession,omitempty"`
	// Outbox is set on a leaf.
	Outbox *queued.Status `json:"outbox,omitempty"`

	Feed     *feed.Status           `json:"feed,omitempty"`
	Backfill *backfill.Status       `json:"backfill,omitempty"`
	Children *feed.ServerStatus     `json:"children,omitempty"`
	Voters   []VoterStatus          `json:"voters,omitempty"`
	Peers    []transport.PeerStatus `json:"peers"`
	// OmittedLeafCount counts the leaves beyond maxListedLeaves, which Peers lacks.
	OmittedLeafCount int `json:"omitted_leaf_count,omitempty"`
}

// EntryID identifies an entry of the Raft log.
type EntryID struct {
	Term      uint64 `json:"term"`
	RaftIndex uint64 `json:"raft_index"`
}

// VoterStatus is the leader's view of another voter.
type VoterStatus struct {
	Key identity.Key `json:"key"`
	// LagBatches is the number of committed batches that the voter has not acknowledged.
	LagBatches uint64 `json:"lag_batches"`
	IsActive   bool   `json:"active"`
	IsLearner  bool   `json:"learner"`
}

// ListWarnings returns the warnings about keys, limits and settings.
func (s *Status) ListWarnings() []string {
	return slices.Concat(s.KeyWarnings, s.LimitWarnings, s.ConfigWarnings)
}

func (p *process) getIdentityStatus() Status {
	return Status{
		Key:       p.privateKey.Public(),
		Role:      p.config.Role,
		ClusterID: p.config.ClusterID,
		Version:   version.Get(),
		Time:      time.Now().UTC(),
		Peers:     []transport.PeerStatus{},
	}
}

func (p *process) getStatus() Status {
	if running := p.instance.Load(); running != nil {
		return running.getStatus()
	}
	status := p.getIdentityStatus()
	status.State, status.Problem = "stopped", (*p.problem.Load()).Error()
	return status
}

// maxListedLeaves is what a voter or a depot feeds at most. A feed server has thousands.
const maxListedLeaves = feed.DefaultMaxLeaves

func (i *instance) getStatus() Status {
	status := i.getReplicaStatus()
	peers, omittedCount := i.transport.ListPeers(maxListedLeaves)
	status.Peers, status.OmittedLeafCount = append(status.Peers, peers...), omittedCount
	status.HandshakeCount = i.transport.HandshakeCount()
	status.ConsumerGroups = i.groups.ListGroups()
	if i.feedServer != nil {
		status.Children = new(i.feedServer.GetStatus())
	}
	return status
}

// getReplicaStatus omits the parts whose cost grows with the number of connections.
func (i *instance) getReplicaStatus() Status {
	status := i.getIdentityStatus()
	status.Role = i.role
	// The staleness is read before the position. A later reading could reflect writes that the position lacks.
	if i.subscriber != nil {
		status.Feed = new(i.subscriber.GetStatus())
		status.State = string(status.Feed.State)
	}
	if i.consensus != nil {
		if state := i.consensus.GetStatus().State; state == consensus.StateCatchingUp || state == consensus.StateUnverified {
			status.Feed = new(i.catchUp.GetStatus())
		}
	}
	isReadable := i.replica.CheckReadable() == nil
	position := i.store.Position()
	status.Term, status.RaftIndex = position.Term, position.RaftIndex
	status.LogBytes = i.log.Size() + i.log.GetHistoryBytes()
	if isReadable {
		status.LogIndex = position.LogIndex
	}
	if i.config.Role.IsFullReplica() {
		status.ClusterVersion = i.store.ClusterVersion()
		lastIndex, lastTerm := i.log.Last()
		status.LastEntry = &EntryID{Term: lastTerm, RaftIndex: lastIndex}
	}
	if err := i.checkReady(); err != nil {
		status.Problem = err.Error()
	}
	status.IsReady = status.Problem == ""
	if members := i.store.Members(); members != nil {
		status.MembersVersion = members.Version()
		if self := members.FindByKey(status.Key); self != nil {
			status.Name, status.Site = self.Name, self.Site
		}
	}
	if i.consensus != nil {
		i.addConsensusStatus(&status)
		status.BlockedRise = i.describeBlockedRise()
		status.Replacement = i.replacement.GetStatus()
	}
	i.addBackfillStatus(&status)
	status.Succession = i.getSuccessionStatus()
	status.LimitWarnings = i.limits.ListWarnings(i.getOwnerName)
	status.ConfigWarnings = i.configWarnings.list()
	for _, key := range i.transport.ListDuplicateKeys() {
		status.KeyWarnings = append(status.KeyWarnings, "two processes use the key of "+i.getOwnerName(key))
	}
	if status.IsLeader {
		status.ConfigWarnings = slices.Concat(status.ConfigWarnings,
			listOutdatedCandidates(i.store.Members(), status.ClusterVersion, i.transport.GetPeerVersion))
	}
	i.addOutboxStatus(&status)
	if status.Feed != nil {
		status.Upstream = formatOptionalKey(status.Feed.Upstream)
	}
	return status
}

func (i *instance) addConsensusStatus(status *Status) {
	raft := i.consensus.GetStatus()
	status.State, status.IsLeader, status.Term, status.Leader = raft.State, raft.IsLeader, raft.Term, formatOptionalKey(raft.Leader)
	status.HandoverCause, status.Predecessor = raft.HandoverCause.String(), raft.Predecessor
	status.AwaitedVoters, status.DeclaredLostVoters = raft.AwaitedVoters, raft.DeclaredLostVoters
	if raft.State != consensus.StateStopped {
		status.Disk = raft.DiskStatus.String()
	}
	for _, peer := range raft.Peers {
		status.Voters = append(status.Voters, VoterStatus{
			Key: peer.Key, LagBatches: raft.CommitIndex - min(peer.MatchIndex, raft.CommitIndex), IsActive: peer.IsActive, IsLearner: peer.IsLearner,
		})
	}
}

// getOwnerName names the holder of a share.
func (i *instance) getOwnerName(key identity.Key) string {
	if key.IsZero() {
		return "the group of callers without a key"
	}
	if members := i.store.Members(); members != nil && members.FindByKey(key) != nil {
		return members.FindByKey(key).Name
	}
	return key.ShortString()
}

func formatOptionalKey(key identity.Key) string {
	if key.IsZero() {
		return ""
	}
	return key.String()
}

// encodeStatusFor returns the status document, without the node's connections unless caller may view the fleet.
func (i *instance) encodeStatusFor(caller service.Caller) []byte {
	status, members := i.getStatus(), i.transport.Members()
	if caller.IsVersion2 && status.Role == membership.RoleLeaf && status.MembersVersion > 0 {
		// The "wait" of version 2 requires the cluster's version of the list, which a leaf does not learn while its
		// part is unchanged. That command also compares LogIndex, which every member change raises.
		status.MembersVersion = math.MaxInt64
	}
	switch {
	case caller.Key == status.Key:
	case !members.MayLocate(caller.Key, status.Key):
		status = i.getIdentityStatus()
		status.State, status.Problem = "hidden", "this key has no grant to see the state of this leaf"
	case !fleet.MayViewFleet(members.FindByKey(caller.Key)):
		status.Peers, status.Voters, status.Children = []transport.PeerStatus{}, nil, nil
		status.OmittedLeafCount = 0
		status.ConsumerGroups, status.Archives, status.KeyWarnings = nil, nil, nil
	}
	document, _ := json.Marshal(status) // Status has no field that can fail
	return document
}

// FormatNote says what the node is waiting for, if anything.
func (s *Status) FormatNote() string {
	switch {
	case s.Feed != nil && s.Feed.CatchUp != nil:
		return formatCatchUp(s.Feed)
	case s.Feed != nil && s.Feed.Error != "" && s.Role != membership.RoleVoter:
		return s.Feed.Error
	case s.Problem == "" && s.Backfill != nil && s.Backfill.GapCount > 0:
		return formatBackfill(s.Backfill)
	case s.Problem == "" && s.Succession != nil && len(s.Succession.DivergedReplicas) > 0:
		return "keeps writes that a recovery has lost in " + strings.Join(s.Succession.DivergedReplicas, ", ")
	default:
		return s.Problem
	}
}

// FormatHandover says why the leadership has moved to this node, or returns an empty string.
func (s *Status) FormatHandover() string {
	if s.HandoverCause == "" {
		return ""
	}
	return fmt.Sprintf("took over from %s (%s)", s.Predecessor, s.HandoverCause)
}

func formatCatchUp(status *feed.Status) string {
	progress := status.CatchUp
	parts := []string{"log replay, " + units.FormatBytes(float64(progress.BacklogBytes)) + " behind"}
	if status.State == feed.StateSnapshot {
		parts[0] = fmt.Sprintf("snapshot %d%% of %s", 100*progress.DoneBytes/max(progress.TotalBytes, 1), units.FormatBytes(float64(progress.TotalBytes)))
	}
	parts = append(parts, units.FormatBytes(progress.BytesPerSecond)+"/s")
	if progress.IsTooSlow {
		parts = append(parts, "too slow to catch up")
	} else if progress.SecondsLeft > 0 {
		parts = append(parts, fmt.Sprintf("%v left", time.Duration(math.Ceil(progress.SecondsLeft))*time.Second))
	}
	return strings.Join(parts, ", ")
}
