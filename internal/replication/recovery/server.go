package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

// Node is one opening of a node's storage and transport.
type Node struct {
	Transport  *transport.Transport
	Replica    *backup.Replica
	Directory  Directory
	PrivateKey identity.PrivateKey
	Role       membership.Role
	// Network is that of Transport.
	Network transport.Network
	// Record is the one with which the node has started. If it has RetiredFor, nothing changes the replica.
	Record Record
	// SeedVoters may ask a node that has no member list, and so knows no recover grant, to retire.
	SeedVoters voterchain.Keys
	// HasLeader is nil unless the node replicates.
	HasLeader func() bool
	// GetRaftStatus is nil unless the node is a voter that replicates.
	GetRaftStatus func() consensus.Status
	// CheckReady returns why the node is not ready, or nil.
	CheckReady func() error
}

// Server answers the requests of `peerlog recover`, and those of founding voters.
type Server struct {
	node     *Node
	handlers *transport.HandlerGroup
	retired  chan struct{}
	// retireMutex orders the retirements. After one has changed the record, the node must restart before the next.
	retireMutex sync.Mutex
}

// Register serves recovery streams.
func Register(node *Node) *Server {
	s := &Server{node: node, handlers: node.Transport.NewHandlerGroup(), retired: make(chan struct{})}
	s.handlers.Handle(transport.StreamRecovery, s.handleStream)
	return s
}

// Retired is closed once the server has stored or ended a retirement. The node must then start again from the record.
func (s *Server) Retired() <-chan struct{} { return s.retired }

func (s *Server) isRestarting() bool {
	select {
	case <-s.retired:
		return true
	default:
		return false
	}
}

// Close returns once no request uses the replica or the directory.
func (s *Server) Close() { s.handlers.Close() }

func (s *Server) handleStream(ctx context.Context, stream *transport.Stream) {
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	conn := fragment.NewConn(stream)
	// The requester takes a failure to send any of these for a lost connection.
	switch result, err := s.serveRequest(ctx, conn, stream.Peer()); {
	case errors.Is(err, errRestarting) || ctx.Err() != nil:
		_ = conn.WriteMessage(messageRetry)
	case errors.Is(err, errFounded):
		_ = conn.WriteMessage(messageFounded)
	case errors.Is(err, ErrDiverged):
		_ = conn.WriteMessage(messageDiverged)
	case err != nil:
		_ = conn.WriteMessage(messageRefusal, []byte(err.Error()))
	default:
		_ = conn.WriteMessage(messageResult, result)
	}
}

func (s *Server) serveRequest(ctx context.Context, conn *fragment.Conn, peer identity.Key) ([]byte, error) {
	if err := s.checkGrant(peer); err != nil {
		return nil, err
	}
	messageType, payload, err := conn.ReadMessage(maxRequestBytes, frameTimeout)
	if err != nil {
		return nil, err
	}
	if messageType == messageCopy {
		return nil, s.node.sendCopy(ctx, conn, peer, payload)
	}
	if messageType == messageHistory {
		return nil, s.node.sendHistory(ctx, conn, peer, payload)
	}
	members, logIndex, err := s.readLogEnd(ctx)
	switch {
	case err != nil:
		return nil, err
	case messageType == messageReport:
		return s.answerQuery(ctx, payload, s.createReport(members, logIndex))
	case messageType == messageMembers && members != nil:
		return members.Append(nil), nil
	case messageType == messageChain:
		return s.node.Record.Adopted.Append(nil), nil
	case messageType == messageRetire:
		return s.retire(conn, payload, members)
	case messageType == messageNewVoters:
		return s.node.measureNewVoters(ctx, payload)
	case messageType == messageRefuse:
		return s.refuse(payload)
	case messageType == messageResume:
		knowledge := succession.NewKnowledge(members, s.node.Record.Adopted)
		return nil, s.resume(payload, knowledge.MembersVersion == 0 || knowledge.Recoverers.Contains(peer))
	default:
		return nil, newUnexpectedMessageError(messageType)
	}
}

// answerQuery returns the encoding of report, with the parts that the Query in payload asks for.
func (s *Server) answerQuery(ctx context.Context, payload []byte, report Report) (_ []byte, err error) {
	var query Query
	if len(payload) > 0 { // a command of protocol version 3 sends none
		if err := json.Unmarshal(payload, &query); err != nil {
			return nil, fmt.Errorf("decode the query: %w", err)
		}
	}
	if !s.node.Role.IsFullReplica() {
		return json.Marshal(report)
	}
	if query.IncludesStorage {
		if report.Storage, err = s.node.measureStorage(ctx, query.MissingEvents); err != nil {
			return nil, err
		}
	}
	if len(query.Peers) > 0 {
		report.IsReachable = s.node.probePeers(ctx, query.Peers)
	}
	return json.Marshal(report)
}

func (s *Server) checkGrant(peer identity.Key) error {
	t := s.node.Transport
	members := t.Members()
	member := members.FindByKey(peer)
	switch {
	case member != nil && (member.IsAdmin() || member.Recover), t.GetVoterList().Keys.Contains(peer):
		return nil
	case members == nil && (peer == t.Self() || s.node.SeedVoters.Contains(peer)):
		return nil
	default:
		return fmt.Errorf("key %s has neither the admin nor the recover grant", peer.ShortString())
	}
}

// readLogEnd returns the newest member list of the current cluster that the node has, or nil.
func (s *Server) readLogEnd(ctx context.Context) (members *membership.List, logIndex uint64, err error) {
	members, logIndex, err = s.node.Replica.ReadLogEnd()
	// A snapshot install resets the log before it raises the applied index, and the requester takes any error as final.
	deadline := time.Now().Add(frameTimeout)
	for store.IsMissingFromLog(err) && time.Now().Before(deadline) && syncutil.Sleep(ctx, copyRetryDelay) == nil {
		members, logIndex, err = s.node.Replica.ReadLogEnd()
	}
	if record := s.node.Record; record.IsFounding && record.Adopted.GetLast().HasMembers(record.Members) {
		members = record.Members // the log may still end in the parent cluster
	}
	return members, logIndex, err
}

func (n *Node) getLogEnd() (end succession.EntryID) {
	end.RaftIndex, end.Term = n.Replica.Log.Last()
	return end
}

func (n *Node) hasLeader() bool { return n.HasLeader != nil && n.HasLeader() }

func (s *Server) createReport(members *membership.List, logIndex uint64) Report {
	node := s.node
	report := Report{Role: node.Role, LogEnd: node.getLogEnd(), LogIndex: logIndex, HasLeader: node.hasLeader()}
	report.Term = max(node.Replica.Log.HardState().Term, report.LogEnd.Term)
	report.AppliedLogIndex = min(node.Replica.Store.Position().LogIndex, logIndex)
	report.FreeBytes = measureVolume(node.Directory.FS, node.Directory.Path).FreeBytes
	if node.Role.IsFullReplica() {
		report.SnapshotBytes = node.Replica.Store.EstimateSnapshotBytes(0, snapshot.Everything)
		policy, _ := node.Replica.Store.GetRetentionPolicy()
		report.FormerVoters = node.Transport.ListFormerVoters()
		report.HeldRanges, report.FloorIndex = node.listHeldRanges(), policy.Floor.RaftIndex
	}
	report.ChainLength = len(node.Record.Adopted)
	if err := node.CheckReady(); err != nil {
		report.Problem = err.Error()
	}
	if node.GetRaftStatus != nil {
		raft := node.GetRaftStatus()
		report.HasData = raft.DiskStatus == core.DiskVerified || raft.DiskStatus == core.DiskUnverified
		report.AwaitedVoters = raft.AwaitedVoters
		if applied := node.Replica.Store.Members(); applied != nil {
			report.AppliedVoters, report.AppliedMembersVersion = ListVotingMembers(applied), applied.Version()
		}
	}
	if plan := node.Record.RetiredFor; plan != nil {
		report.RetiredFor, report.RetiredNumber, report.RetiredPlan = plan.ID(), plan.Number, plan.Append(nil)
		if endorsed, isKnown, _ := node.Directory.listEndorsed(node.Record); isKnown && !node.Record.IsFounding {
			report.EndorsedPlans = appendPlans(nil, endorsed)
		}
	}
	if members == nil {
		return report
	}
	report.MembersVersion = members.Version()
	for _, member := range members.Members() {
		if peerVersion := node.Transport.GetPeerVersion(member.Key); peerVersion != 0 && peerVersion < version.V3 {
			report.OutdatedKeys = append(report.OutdatedKeys, member.Key)
		}
	}
	return report
}

// retire returns the encoded endorsement of a plan that the node has stored before its start. It stores any other.
func (s *Server) retire(conn *fragment.Conn, payload []byte, members *membership.List) ([]byte, error) {
	decoder := wire.NewDecoder(payload)
	plan, nextMembers := succession.ReadPlan(decoder), membership.ReadOptionalList(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode the plan: %w", err)
	}
	s.retireMutex.Lock()
	defer s.retireMutex.Unlock()
	if s.isRestarting() {
		return nil, errRestarting
	}
	node := s.node
	knowledge := succession.NewKnowledge(members, node.Record.Adopted)
	if err := s.checkPlan(plan, nextMembers, knowledge); err != nil {
		return nil, err
	}
	if record := node.Record; record.RetiredFor == nil || record.RetiredFor.ID() != plan.ID() {
		if err := node.Directory.saveEndorsed(record, plan, false); err != nil {
			return nil, err
		}
		record.RetiredFor, record.Members = plan, nextMembers
		// Even a failed save may have replaced the file.
		defer close(s.retired)
		if err := node.Directory.SaveRecord(record); err != nil {
			return nil, fmt.Errorf("store the plan: %w", err)
		}
		return nil, errRestarting
	}
	if plan.BackupHolder == node.Transport.Self() {
		if err := s.receiveBackup(conn, plan); err != nil {
			return nil, fmt.Errorf("store the backup: %w", err)
		}
	}
	if err := node.Directory.saveEndorsed(node.Record, plan, true); err != nil {
		return nil, err
	}
	endorsement := succession.Endorsement{LogEnd: node.getLogEnd(), MembersVersion: knowledge.MembersVersion}
	endorsement.Sign(plan, node.PrivateKey)
	return endorsement.Append(nil), nil
}

// checkPlan runs again after the restart, because the log may have changed until then.
func (s *Server) checkPlan(plan *succession.Plan, nextMembers *membership.List, knowledge succession.Knowledge) error {
	t, retiredFor := s.node.Transport, s.node.Record.RetiredFor
	isAbsent := func(voter identity.Key) bool { return !plan.Participants.Contains(voter) }
	switch err := plan.VerifySignature(); {
	case err != nil:
		return err
	case plan.Parent != t.GetClusterID():
		return fmt.Errorf("the plan succeeds cluster %s, but the node is in %s", plan.Parent, t.GetClusterID())
	case isAbsent(t.Self()) || !s.node.Role.IsFullReplica():
		return errors.New("the node is not a participant of the plan")
	case !plan.HasMembers(nextMembers) || nextMembers.Version() != plan.Term:
		return errors.New("the member list is not that of the plan")
	// Without a list, checkGrant has admitted only the holder of a voter's key.
	case knowledge.MembersVersion > 0 && !knowledge.Recoverers.Contains(plan.Signer):
		return fmt.Errorf("key %s lacks the recover grant", plan.Signer.ShortString())
	case knowledge.MembersVersion > plan.ParentMembersVersion:
		return fmt.Errorf("the node has version %d of the member list, and the plan was made from version %d",
			knowledge.MembersVersion, plan.ParentMembersVersion)
	case plan.Number <= s.node.Record.Adopted.GetNumber() || plan.Term <= s.node.Replica.Log.HardState().Term:
		return fmt.Errorf("the plan's number %d or term %d is not above the node's", plan.Number, plan.Term)
	case s.node.hasLeader() && slices.ContainsFunc(t.GetVoterList().Keys, isAbsent):
		return errors.New("the cluster has a leader, and not all of its voters take part")
	case !succession.MayRetire(retiredFor, plan):
		return fmt.Errorf("the node has retired for the plan %s, which this one does not supersede", retiredFor.ID())
	default:
		return s.node.Directory.checkNotRefused(plan)
	}
}

// receiveBackup stores the backup of plan, unless an earlier request has. Each new retirement deletes the file.
func (s *Server) receiveBackup(conn *fragment.Conn, plan *succession.Plan) error {
	directory := s.node.Directory
	if _, err := directory.FS.Stat(directory.join(backupName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := conn.WriteMessage(messageDataRequest); err != nil {
		return err
	}
	return disk.ReplaceFileWith(directory.FS, directory.join(backupName), func(file vfs.File) error {
		output := disk.NewBulkWriter(file)
		summary, err := backup.Verify(io.TeeReader(&uploadReader{conn: conn}, output))
		if err != nil {
			return err
		}
		if end := summary.GetEnd(); end != plan.Backup {
			return fmt.Errorf("it ends at %+v, and the plan names %+v", end, plan.Backup)
		}
		return output.Flush()
	})
}
