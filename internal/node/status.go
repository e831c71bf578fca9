package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/delvane/peerlog/internal/consensus"
	"github.com/delvane/peerlog/internal/feed"
	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/transport"
)

const hungDiskThreshold = 2 * time.Second

// Status is the document at /status. Scripts depend on its JSON names.
type Status struct {
	Name      string             `json:"name"`
	Key       identity.Key       `json:"key"`
	Role      membership.Role    `json:"role"`
	Site      string             `json:"site"`
	ClusterID identity.ClusterID `json:"cluster_id"`
	IsReady   bool               `json:"ready"`
	// Problem says why the node is not ready.
	Problem string `json:"problem,omitempty"`
	// State is a voter's Raft state, or the feed state of any other node.
	State    string `json:"state"`
	IsLeader bool   `json:"is_leader"`
	// Leader is the leader's key, on a voter that knows it.
	Leader string `json:"leader"`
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

	Feed     *feed.Status           `json:"feed,omitempty"`
	Children *feed.ServerStatus     `json:"children,omitempty"`
	Voters   []VoterStatus          `json:"voters,omitempty"`
	Peers    []transport.PeerStatus `json:"peers"`
}

// VoterStatus is the leader's view of another voter.
type VoterStatus struct {
	Key identity.Key `json:"key"`
	// LagBatches is the number of committed batches that the voter has not acknowledged.
	LagBatches uint64 `json:"lag_batches"`
	IsActive   bool   `json:"active"`
	IsLearner  bool   `json:"learner"`
}

func (p *process) getIdentityStatus() Status {
	return Status{Key: p.privateKey.Public(), Role: p.config.Role, ClusterID: p.config.ClusterID, Peers: []transport.PeerStatus{}}
}

func (p *process) getStatus() Status {
	if running := p.instance.Load(); running != nil {
		return running.getStatus()
	}
	status := p.getIdentityStatus()
	status.State, status.Problem = "stopped", (*p.problem.Load()).Error()
	return status
}

func (p *process) checkReady() error {
	if running := p.instance.Load(); running != nil {
		return running.checkReady()
	}
	return *p.problem.Load()
}

// checkReady reports why the node cannot serve local reads, has a hung disk or, on a voter, has no leader.
func (i *instance) checkReady() error {
	if duration := i.log.GetBusyDuration(); duration > hungDiskThreshold {
		return fmt.Errorf("the disk has not completed a write or sync of the log for %s", duration.Round(time.Second))
	}
	err := i.replica.CheckReadable()
	if i.consensus != nil {
		switch status := i.consensus.GetStatus(); {
		case status.Problem != "":
			return errors.New(status.Problem)
		case err == nil && status.Leader.IsZero():
			return fmt.Errorf("voter is in the state %q and knows no leader", status.State)
		}
	}
	return err
}

// warnIfNotReady logs why the node is not ready, and the last dial error of one peer, such as "not a member".
func (i *instance) warnIfNotReady() {
	err := i.checkReady()
	if err == nil {
		return
	}
	logger := i.logger
	for _, peer := range i.transport.GetPeers() {
		if peer.LastError != "" && !peer.IsResponsive {
			logger = logger.With("peer", peer.Key.ShortString(), "peer_error", peer.LastError)
			break
		}
	}
	logger.Warn("not ready yet", "reason", err)
}

func (i *instance) getStatus() Status {
	status := i.getIdentityStatus()
	isReadable := i.replica.CheckReadable() == nil
	position := i.store.Position()
	status.Term, status.RaftIndex, status.LogBytes = position.Term, position.RaftIndex, i.log.Size()
	if isReadable {
		status.LogIndex = position.LogIndex
	}
	if err := i.checkReady(); err != nil {
		status.Problem = err.Error()
	}
	status.IsReady = status.Problem == ""
	status.HandshakeCount, status.Peers = i.transport.HandshakeCount(), append(status.Peers, i.transport.GetPeers()...)
	if members := i.store.Members(); members != nil {
		status.MembersVersion = members.Version()
		if self := members.FindByKey(status.Key); self != nil {
			status.Name, status.Site = self.Name, self.Site
		}
	}
	if i.feedServer != nil {
		status.Children = new(i.feedServer.GetStatus())
	}
	if i.consensus != nil {
		i.addConsensusStatus(&status)
	} else {
		status.Feed = new(i.subscriber.GetStatus())
		status.State = string(status.Feed.State)
	}
	if status.Feed != nil {
		status.Upstream = formatOptionalKey(status.Feed.Upstream)
	}
	return status
}

func (i *instance) addConsensusStatus(status *Status) {
	raft := i.consensus.GetStatus()
	status.State, status.IsLeader, status.Term, status.Leader = raft.State, raft.IsLeader, raft.Term, formatOptionalKey(raft.Leader)
	for _, peer := range raft.Peers {
		status.Voters = append(status.Voters, VoterStatus{
			Key: peer.Key, LagBatches: raft.CommitIndex - min(peer.MatchIndex, raft.CommitIndex), IsActive: peer.IsActive, IsLearner: peer.IsLearner,
		})
	}
	if raft.State == consensus.StateCatchingUp || raft.State == consensus.StateUnverified {
		status.Feed = new(i.catchUp.GetStatus())
	}
}

func formatOptionalKey(key identity.Key) string {
	if key.IsZero() {
		return ""
	}
	return key.String()
}

func (i *instance) registerMetrics() {
	promauto.With(i.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_log_index", Help: "The applied log index."},
		func() float64 { return float64(i.store.Position().LogIndex) })
}
