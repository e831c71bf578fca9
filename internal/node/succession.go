package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// errNextStage ends an instance whose recovery.Record has changed. The next one starts at once.
var errNextStage = errors.New("the node is changing to a successor cluster")

// adoptionRequest ends an instance whose transport has selected chain. The record changes only after the instance
// has stopped, because its recovery server may store a retirement until then.
type adoptionRequest struct{ chain succession.Chain }

func (adoptionRequest) Error() string { return errNextStage.Error() }

// divergenceError ends an instance whose replica is of a parent cluster, and no prefix of the successor's history.
type divergenceError struct{ cause error }

func (e divergenceError) Error() string { return e.cause.Error() }

func (d *DataDirectory) getRecoveryDirectory() recovery.Directory {
	raiseFormatVersion := func() error { return d.RaiseFormatVersion(version.V3) }
	return recovery.Directory{FS: d.fs, Path: d.path, BeforeSave: raiseFormatVersion}
}

// loadSuccessions precedes each instance.
func (p *process) loadSuccessions() (err error) {
	if p.successions, err = p.directory.getRecoveryDirectory().LoadRecord(); err != nil {
		return storageError{err}
	}
	if err := p.resumeSetAside(); err != nil {
		return storageError{err}
	}
	return nil
}

func (p *process) saveSuccessions(record recovery.Record) error {
	if err := p.directory.getRecoveryDirectory().SaveRecord(record); err != nil {
		return storageError{fmt.Errorf("store the succession: %w", err)}
	}
	return errNextStage
}

// advanceSuccession acts on cause, which has ended an instance that is now stopped. It returns any other cause.
func (p *process) advanceSuccession(cause error) error {
	if request, isRequested := errors.AsType[adoptionRequest](cause); isRequested {
		if err := p.loadSuccessions(); err != nil {
			return err
		}
		if !succession.MayAdopt(p.successions.RetiredFor, request.chain) {
			return errNextStage
		}
		return p.saveSuccessions(p.successions.Adopt(request.chain, p.config.ClusterID, p.privateKey.Public()))
	}
	if divergence, isDiverged := errors.AsType[divergenceError](cause); isDiverged {
		if err := p.setAsideReplica(divergence); err != nil {
			return storageError{fmt.Errorf("move the diverged replica aside: %w", err)}
		}
		return errNextStage
	}
	return cause
}

// runSuccessionStage runs in place of an instance while the record is not settled.
func (p *process) runSuccessionStage(ctx context.Context) error {
	if next, isDue := p.findSuccessorRole(); isDue {
		return p.changeRole(next)
	}
	stage := &instance{process: p, roleRecord: p.roleRecord, registry: prometheus.NewRegistry()}
	err := stage.runStage(ctx)
	if closeErr := stage.stop(); ctx.Err() != nil {
		return closeErr
	}
	if final := convertFinalError(err); final != nil {
		return final
	}
	return p.advanceSuccession(err)
}

// findSuccessorRole returns the role in the first list of a successor that the node has just adopted. It may differ
// from the last role in the parent, whose lists must not change it afterwards.
func (p *process) findSuccessorRole() (next roleRecord, isDue bool) {
	last, self := p.successions.Adopted.GetLast(), p.privateKey.Public()
	if len(p.successions.UncheckedBases) == 0 || !p.config.Role.IsFullReplica() {
		return next, false
	}
	next = roleRecord{role: membership.RoleFollower, obeysFloor: true, membersVersion: last.Term}
	if last.HasVoter(self) {
		next.role = membership.RoleVoter
	}
	isListed := last.HasVoter(self) || last.Candidates.Contains(self)
	return next, isListed && p.roleRecord.membersVersion < next.membersVersion
}

func (i *instance) runStage(ctx context.Context) error {
	if err := i.openStorageAndFreeSpace(ctx); err != nil {
		return storageError{err}
	}
	record, node := i.successions, i.newRecoveryNode()
	switch {
	case len(record.UncheckedBases) > 0:
		return i.checkReplica(node)
	case record.RetiredFor != nil:
		i.setProblem(fmt.Errorf("this node has retired its cluster for succession %d, and waits for the other "+
			"participants; if `peerlog recover` has ended, run it again", record.RetiredFor.Number))
		return i.serveStage(ctx, node, func(ctx context.Context) error { <-ctx.Done(); return nil })
	case node.IsSource():
		i.setProblem(fmt.Errorf("this node is writing the first entries of succession %d", record.Adopted.GetNumber()))
		i.reportStart()
		if err := node.Found(ctx); err != nil {
			return storageError{fmt.Errorf("found the successor cluster: %w", err)}
		}
		if i.role == membership.RoleVoter && len(record.Adopted.GetLast().HistoryHolders) > 0 {
			return i.serveStage(ctx, node, func(ctx context.Context) error { return i.runCopy(ctx, node.CopyOlderHistory) })
		}
		return i.finishFounding()
	case i.role == membership.RoleVoter:
		return i.serveStage(ctx, node, func(ctx context.Context) error { return i.runCopy(ctx, node.CopyFounding) })
	default:
		return i.finishFounding()
	}
}

// checkReplica is the first stage after an adoption.
func (i *instance) checkReplica(node *recovery.Node) error {
	record := i.successions
	last, hasData := record.Adopted.GetLast(), i.store.Members() != nil
	// A voter with no data may have been added to the successor later.
	if i.role == membership.RoleVoter && !last.HasVoter(i.privateKey.Public()) && hasData {
		return &FinalError{message: fmt.Sprintf("succession %d has replaced this voter's cluster by one without it; "+
			"its data is unchanged, and may hold writes that the successor lacks", last.Number)}
	}
	i.saveFormerMembers()
	if !recovery.IsPrefix(node.Replica, &record) {
		index, term := i.log.Last()
		return divergenceError{fmt.Errorf("its log ends at Raft index %d of term %d", index, term)}
	}
	// A voter's marker would verify the replica, although no quorum of the successor has. That of a follower or leaf
	// only bounds what the node has shown of this replica.
	if i.role == membership.RoleVoter || record.IsFounding || !hasData {
		if err := i.marker.Clear(); err != nil {
			return storageError{err}
		}
	}
	record.UncheckedBases = nil
	return i.saveSuccessions(record)
}

// serveStage answers recovery requests and offers of successions until task ends.
func (i *instance) serveStage(ctx context.Context, node *recovery.Node, task func(context.Context) error) error {
	if err := i.createTransport(); err != nil {
		return err
	}
	if record := i.successions; record.RetiredFor == nil {
		i.transport.SetMembers(record.Members) // it names the source, which may be a follower
	}
	node.Transport = i.transport
	i.recovery = recovery.Register(node)
	i.onStop(i.recovery.Close)
	if err := i.transport.Start(); err != nil {
		return err
	}
	i.reportStart()
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan error, 1)
	dialsEnded := make(chan struct{})
	go func() { finished <- task(ctx) }()
	go func() { defer close(dialsEnded); i.dialVoters(ctx) }()
	defer func() { cancel(); <-dialsEnded }()
	var err error
	select {
	case err := <-finished:
		if err != nil || ctx.Err() != nil {
			return err
		}
		i.recovery.Close() // a retirement that it has stored must not be overwritten
		select {
		case <-i.recovery.Retired():
			return errNextStage
		default:
			return i.finishFounding()
		}
	case <-i.recovery.Retired():
		err = errNextStage
	case chain := <-i.transport.Succeeded():
		err = adoptionRequest{chain: chain}
	case <-i.transport.Removed():
		err = i.transport.CheckRemoval()
	}
	cancel()
	<-finished //nolint:errcheck // the next stage repeats the task, and meets a lasting failure again
	return err
}

// dialVoters lets a node that has missed the end of `peerlog recover` hear of the succession in a handshake.
func (i *instance) dialVoters(ctx context.Context) {
	const dialInterval = time.Second
	for ctx.Err() == nil {
		for _, voter := range i.transport.GetVoterList().Keys {
			dialCtx, cancel := context.WithTimeout(ctx, dialInterval)
			if stream, err := i.transport.OpenStream(dialCtx, voter, transport.StreamRecovery); err == nil {
				stream.Close()
			}
			cancel()
		}
		_ = syncutil.Sleep(ctx, dialInterval)
	}
}

// runCopy runs copyData, and shows each failure that it retries in the node's status.
func (i *instance) runCopy(ctx context.Context, copyData func(context.Context, func(error)) error) error {
	problem := fmt.Errorf("this voter is copying the first state of succession %d", i.successions.Adopted.GetNumber())
	i.setProblem(problem)
	err := copyData(ctx, func(failure error) { i.setProblem(fmt.Errorf("%w: %w", problem, failure)) })
	switch {
	case errors.Is(err, recovery.ErrDiverged):
		return divergenceError{err}
	case err != nil:
		return storageError{err}
	default:
		return nil
	}
}

// finishFounding lets the node replicate. A voter with exactly the successor's first state is a founder. One that has
// copied a later state may have voted before, on a disk that it no longer has, so it counts as lost.
func (i *instance) finishFounding() error {
	if i.role == membership.RoleVoter {
		diskStatus, position := core.DiskLost, i.store.Position()
		if position.Term == i.successions.Adopted.GetLast().Term && position.RaftIndex == i.store.FoundingIndex() {
			diskStatus = core.DiskUnverified
		}
		trustRecord := i.directory.getDiskStatusRecord()
		stored, err := trustRecord.ReadDiskStatus()
		if err == nil && stored != diskStatus {
			err = trustRecord.WriteDiskStatus(diskStatus)
		}
		if err != nil {
			return storageError{err}
		}
	}
	return i.saveSuccessions(recovery.Record{Adopted: i.successions.Adopted})
}

func (i *instance) newRecoveryNode() *recovery.Node {
	node := &recovery.Node{
		Transport:  i.transport,
		Replica:    &backup.Replica{Log: i.log, Store: i.store},
		Directory:  i.directory.getRecoveryDirectory(),
		PrivateKey: i.privateKey,
		Role:       i.role,
		Network:    i.getNetwork(),
		Record:     i.successions,
		CheckReady: func() error { return *i.problem.Load() },
	}
	for _, seed := range i.config.Seeds {
		if seed.Role == membership.RoleVoter {
			node.SeedVoters = append(node.SeedVoters, seed.Key)
		}
	}
	return node
}

// startRecovery lets `peerlog recover` survey and retire a node that replicates.
func (i *instance) startRecovery() {
	node := i.newRecoveryNode()
	node.HasLeader = i.hasLeader
	node.CheckReady = i.checkReady
	if i.consensus != nil {
		node.GetRaftStatus = i.consensus.GetStatus
	}
	i.lastSuccession = i.successions.Adopted.GetLast()
	i.divergedNames = i.directory.listDivergedPaths()
	i.recovery = recovery.Register(node)
	i.onStop(i.recovery.Close)
}

func (i *instance) getSuccessionConfig() transport.SuccessionConfig {
	config := transport.SuccessionConfig{Adopted: i.successions.Adopted, RetiredFor: i.successions.RetiredFor}
	if i.successions.IsSettled() {
		config.HasLeader = i.hasLeader
	}
	return config
}

// hasParentReplica reports whether the replica has yet to receive any state of the adopted successor.
func (i *instance) hasParentReplica() bool {
	last := i.successions.Adopted.GetLast()
	return last != nil && i.store.Position().Term < last.Term
}
