package core

import (
	"errors"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/invariants"
)

var (
	// ErrNotApplied means that Raft never accepted a proposal.
	ErrNotApplied = errors.New("the proposal was not applied")
	// ErrUnknown means that a proposal may or may not be committed.
	ErrUnknown = errors.New("leadership ended before the proposal was applied; its outcome is unknown")
	// ErrRemoved is the failure of a voter that left the member list.
	ErrRemoved = errors.New("this voter was removed from the cluster")
	// ErrDiverged is the failure of a voter whose committed entries the leader does not have.
	ErrDiverged = errors.New("this voter's committed log differs from the leader's, " +
		"as it can after a majority of old disks; move its data directory aside and restart it")
)

// mode says who writes the log and the store. It is independent of the disk status, except
// that a lost voter is in modeRaft only for the write that verifies it.
type mode uint8

const (
	modeRaft mode = iota + 1 // the Raft library, through WriteJobs and ApplyJobs; Machine.replica is set
	modeCopy                 // a copy from another voter (R8); Machine.copy is set
)

// Machine is one process of a voter. It is not safe for concurrent use.
// It runs the Raft library and the storage jobs, and passes each event to the part that owns its state.
type Machine struct {
	environment
	localState
	host  Host
	group voterGroup

	hasBootEntry bool
	// readWaitTicks is the age of the read of the store that holds up proposals.
	readWaitTicks int64

	// These parts implement safety rules, and may change localState.
	election  election
	losses    lossTracker
	proposals proposalQueue
	reads     readTracker
	handover  handoverTracker
	change    voterChange
	source    copySource
	sender    peerSender

	// These parts are policies, and see localState only through a raftView.
	matrix    roundTripMatrix
	monitor   monitor
	placement placement
	router    router
	order     campaignOrder
}

// raftDriver is what a part that calls the library needs from the Machine.
type raftDriver interface {
	processReady()
	publishStatus()
}

// New returns the machine of a process whose Storage.Open returned loaded.
func New(config *Config, host Host, loaded *Loaded) *Machine {
	m := &Machine{
		environment: environment{config: config},
		localState:  localState{processID: deriveStartID(config.BootID), status: &Status{}},
		host:        host,
	}
	m.group = voterGroup{environment: &m.environment, self: newPeer(0, config.Key)}
	m.createProtocolParts()
	m.createPolicies()
	m.resume(loaded)
	return m
}

func (m *Machine) createProtocolParts() {
	group, local := &m.group, &m.localState
	// A random start keeps a response to an earlier process from matching a read or a poll of this one.
	sequence := m.config.Random.Uint64N(maxCounter)
	m.election = election{
		voterGroup: group, local: local, driver: m, sender: &m.sender, losses: &m.losses, source: &m.source,
		order: &m.order, pinTerm: m.placement.pinTerm, lastLeaderTick: expiredTick,
	}
	m.losses = lossTracker{
		voterGroup: group, local: local, election: &m.election, polls: pollCounter{sequence: sequence + 1},
	}
	m.proposals = proposalQueue{voterGroup: group, local: local, host: m.host, driver: m}
	m.reads = readTracker{
		voterGroup: group, local: local, driver: m, sender: &m.sender, election: &m.election, sequence: sequence,
	}
	m.handover = handoverTracker{
		voterGroup: group, local: local, driver: m, proposals: &m.proposals, chooseSuccessor: m.placement.chooseSuccessor,
	}
	m.change = voterChange{voterGroup: group, publishStatus: m.publishStatus, fail: m.host.Fail}
	m.source = copySource{voterGroup: group, local: local, unlistedTick: expiredTick}
	m.sender = peerSender{voterGroup: group, local: local, host: m.host, router: &m.router}
}

func (m *Machine) createPolicies() {
	group, view := &m.group, raftView{local: &m.localState}
	m.matrix = roundTripMatrix{voterGroup: group, raft: view}
	m.monitor = monitor{voterGroup: group, raft: view, matrix: &m.matrix, send: m.sender.send}
	m.placement = placement{
		voterGroup: group, raft: view, matrix: &m.matrix, monitor: &m.monitor,
		handover: &m.handover, countEvent: m.host.CountEvent,
	}
	m.router = router{
		voterGroup: group, raft: view, monitor: &m.monitor, countEvent: m.host.CountEvent,
		reportUnreachable: func(raftID uint64) { m.replica.raft.ReportUnreachable(raftID) },
	}
	m.order = campaignOrder{voterGroup: group, raft: view, matrix: &m.matrix, monitor: &m.monitor}
}

// resume enters the mode that loaded calls for.
func (m *Machine) resume(loaded *Loaded) {
	m.diskStatus, m.verifiedStart = loaded.diskStatus, loaded.verifiedStart
	m.hasBootEntry = m.hasBootEntry || loaded.hasBootEntry
	m.setMembers(loaded.applied.Members)
	next := m.verifiedStart.advance(loaded.applied.Starts[m.group.self.id], m.processID, m.hasBootEntry)
	if m.group.self.id == 0 || m.diskStatus == DiskLost && !next.isSet {
		m.enterCopyMode(loaded.state.Term, loaded.tail.getLast(), 0)
	} else {
		m.enterRaftMode(loaded)
	}
	m.publishStatus()
}

// Tick advances the time by Config.TickInterval.
func (m *Machine) Tick() {
	m.now++
	if m.mode == modeRaft {
		m.tickReplica()
	} else {
		m.tickCopy()
	}
	m.losses.tickDeclaration()
	m.tickPolls()
	m.tickSource()
	m.change.tick()
	m.reads.tick()
	m.monitor.tickRoundTrips(m.isHealthy())
	m.placement.tick()
	m.publishStatus()
}

// Receive handles a valid message from the process bootID of sender, which the transport admits as a voter.
func (m *Machine) Receive(sender identity.Key, bootID identity.BootID, message *Message) {
	p := m.group.findPeerByKey(sender)
	if p == nil {
		m.handleUnlistedSender(message)
		return
	}
	if message.Kind == KindAppend && message.Flags.Has(FlagForwarded) {
		if message.To != m.group.self.id {
			m.sender.forwardAppend(p, message)
			return
		}
		p = m.group.findPeer(message.From)
	}
	// A voter with an old member list may not know its own Raft ID, and finds out by polling.
	isDiscovery := message.Kind == KindPoll || message.Kind == KindReport
	if p == nil || !isDiscovery && (message.From != p.id || message.To != m.group.self.id) {
		m.host.CountEvent(DropWrongPeer)
		return
	}
	switch {
	case message.Kind == KindPoll:
		m.handlePoll(p, bootID, message)
	case message.Kind == KindReport:
		m.handleReport(p, message)
	case message.Kind == KindLaneProbe:
		m.sender.send(&Message{Kind: KindLaneProbeResponse, To: p.id})
	case message.Kind == KindLaneProbeResponse:
		p.laneProbeTick = m.now
	case message.Kind == KindRoundTrips:
		m.monitor.handleRoundTrips(p, message)
	case message.Kind == KindProbe:
		m.monitor.handleProbe(p, message)
	case message.Kind == KindProbeResponse:
		m.monitor.handleProbeResponse(p, message)
	case m.mode == modeCopy:
		m.handleMessageWhileCopying(message)
	case m.diskStatus == DiskLost:
	case message.Kind == KindPositionRequest:
		m.reads.handlePositionRequest(p, message)
	case message.Kind == KindPositionResponse:
		m.reads.recordPosition(p, message.Sequence, message.getEntryID(), m.classifyResponse(p.id, message))
	case message.Kind == KindAnnouncement:
		m.handleAnnouncement(p, message)
	default:
		m.handleRaftMessage(p, bootID, message)
	}
}

// Flush sends what the events since the last call have produced.
func (m *Machine) Flush() {
	m.flushLearning()
	m.reads.finishRounds()
	m.proposals.reportCommits()
	m.advanceLeadership()
	m.sender.flush()
	if invariants.IsEnabled {
		m.assertInvariants()
	}
}

// Stop answers every waiter, reads and handovers with err. Only Propose may follow, which then refuses.
func (m *Machine) Stop(err error) {
	m.proposals.abandon()
	m.handover.finish(err)
	m.reads.failRounds(err)
	if m.mode == modeRaft {
		m.syncCommitIndex()
	}
}

// GetCommitted returns the last entry that this voter knows to be committed. It confirms early outcomes (R13).
func (m *Machine) GetCommitted() EntryID { return m.getCommitted() }

func (m *Machine) assertInvariants() {
	isRaft := m.mode == modeRaft
	invariants.Assert(isRaft == (m.replica != nil), "the replica does not fit the mode")
	invariants.Assert(isRaft == (m.copy == nil), "the copy does not fit the mode")
	invariants.Assert(!m.isVerified() || m.verifiedStart.isSet, "a verified voter has no verified start")
	invariants.Assert(m.diskStatus != DiskLost || !isRaft || m.isVerifying(), "a lost voter runs Raft")
	invariants.Assert(m.diskStatus != DiskLost || !m.isLeader(), "a lost voter leads")
	invariants.Assert(m.proposals.epoch == 0 || m.isLeader(), "a voter that does not lead accepts proposals")
}

// StartHandover stops accepting proposals, finishes those in flight, and calls done once another
// voter leads, or with a *protocol.Error. A zero target selects the nearest voter that is up to date.
// A request that the handover in progress satisfies shares its result: it may be a retry of the same call.
func (m *Machine) StartHandover(target identity.Key, done func(error)) {
	m.handover.start(target, done)
}

// StartShutdown is StartHandover for a voter that will not lead again. A handover
// in progress continues for this caller, and its own caller gets err.
func (m *Machine) StartShutdown(err error, done func(error)) {
	m.handover.startShutdown(err, done)
}

// StartRead calls done with a raft index that covers every write acknowledged before this call, or with
// a *protocol.Error: within readTicks if no quorum answers, and otherwise within readCatchUpTicks.
func (m *Machine) StartRead(done func(raftIndex uint64, err error)) {
	m.reads.start(done)
}

// HasReads reports whether a read round is in flight.
func (m *Machine) HasReads() bool {
	return m.reads.hasRounds()
}

// Propose passes proposals to Raft as one message. It takes ownership of the slice.
func (m *Machine) Propose(proposals []Proposal) {
	m.proposals.propose(proposals)
}

// Campaign expires the election timer now. Tick calls it when it is due.
func (m *Machine) Campaign() {
	m.election.campaign()
}

// DeclareLost replaces this voter's declaration by one of the voters with names. An empty list withdraws it.
// Its errors are *protocol.Error.
func (m *Machine) DeclareLost(names []string) error {
	if err := m.losses.declare(names); err != nil {
		return err
	}
	m.publishStatus()
	return nil
}
