package core

import (
	"errors"

	"go.etcd.io/raft/v3"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/format/membership"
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

// mode says who writes the log and the store. It is independent of the trust, except
// that a lost voter is in modeRaft only for the write that verifies it.
type mode uint8

const (
	modeRaft mode = iota + 1 // the Raft library, through WriteJobs and ApplyJobs; Machine.replica is set
	modeCopy                 // a copy from another voter (R8); Machine.copy is set
)

// Machine is one process of a voter. It is not safe for concurrent use.
type Machine struct {
	config *Config
	host   Host
	now    int64 // ticks received

	mode    mode
	replica *replica
	copy    *copyState

	trust Trust
	// proof is that of the last queued write.
	proof proof
	// processID is the start ID that this process asks the leader to log.
	processID    uint64
	hasBootEntry bool
	declaration  declaration
	polls        pollCounter

	// readWaitTicks is the age of the read of the store that holds up proposals.
	readWaitTicks int64

	members *membership.List
	self    *peer   // its id is 0 while members does not list this voter; it has no link
	peers   []*peer // the other voters and learners, in member list order
	voters  []*peer // self and peers, except learners

	election  election
	leader    leaderState
	handover  *handover // it outlasts the leadership
	reads     readState
	placement placement
	monitor   monitor
	source    copySource
	change    voterChange

	congestion congestionEpisode

	status     *Status // as last published
	isStopping bool
}

// New returns the machine of a process whose Storage.Open returned loaded.
func New(config *Config, host Host, loaded *Loaded) *Machine {
	m := &Machine{
		config: config, host: host, processID: deriveStartID(config.BootID),
		self: newPeer(0, config.Key), status: &Status{},
		election: election{lastLeaderTick: expiredTick},
		source:   copySource{unlistedTick: expiredTick},
		// A random start keeps a response to an earlier process from matching a read or a poll of this one.
		reads: readState{sequence: config.Random.Uint64N(maxCounter)},
	}
	m.polls.sequence = m.reads.sequence + 1
	m.resume(loaded)
	return m
}

// resume enters the mode that loaded calls for.
func (m *Machine) resume(loaded *Loaded) {
	m.trust, m.proof = loaded.trust, loaded.proof
	m.hasBootEntry = m.hasBootEntry || loaded.hasBootEntry
	m.setMembers(loaded.applied.Members)
	next := m.proof.advance(loaded.applied.Starts[m.self.id], m.processID, m.hasBootEntry)
	if m.self.id == 0 || m.trust == TrustLost && !next.isSet {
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
	m.tickDeclaration()
	m.tickPolls()
	m.tickSource()
	m.tickVoterChange()
	m.tickReads()
	m.tickGeometry()
	m.tickPlacement()
	m.publishStatus()
}

// Receive handles a valid message from the process bootID of sender, which the transport admits as a voter.
func (m *Machine) Receive(sender identity.Key, bootID identity.BootID, message *Message) {
	p := m.findPeerByKey(sender)
	if p == nil {
		m.handleUnlistedSender(message)
		return
	}
	if message.Kind == KindAppend && message.Flags.Has(FlagForwarded) {
		if message.To != m.self.id {
			m.forwardAppend(p, message)
			return
		}
		p = m.findPeer(message.From)
	}
	// A voter with an old member list may not know its own Raft ID, and finds out by polling.
	isDiscovery := message.Kind == KindPoll || message.Kind == KindReport
	if p == nil || !isDiscovery && (message.From != p.id || message.To != m.self.id) {
		m.host.CountEvent(DropWrongPeer)
		return
	}
	switch {
	case message.Kind == KindPoll:
		m.handlePoll(p, bootID, message)
	case message.Kind == KindReport:
		m.handleReport(p, message)
	case message.Kind == KindLaneProbe:
		m.send(&Message{Kind: KindLaneProbeResponse, To: p.id})
	case message.Kind == KindLaneProbeResponse:
		p.laneProbeTick = m.now
	case message.Kind == KindRoundTrips:
		m.handleRoundTrips(p, message)
	case message.Kind == KindProbe:
		m.handleProbe(p, message)
	case message.Kind == KindProbeResponse:
		m.handleProbeResponse(p, message)
	case m.mode == modeCopy:
		m.handleMessageWhileCopying(message)
	case m.trust == TrustLost:
	case message.Kind == KindPositionRequest:
		m.handlePositionRequest(p, message)
	case message.Kind == KindPositionResponse:
		m.recordPosition(p, message.Sequence, message.getEntryID(), m.classifyResponse(p.id, message))
	case message.Kind == KindAnnouncement:
		m.handleAnnouncement(p, message)
	default:
		m.handleRaftMessage(p, bootID, message)
	}
}

// Flush sends what the events since the last call have produced.
func (m *Machine) Flush() {
	m.flushLearning()
	m.finishReads()
	m.reportCommits()
	m.advanceLeadership()
	m.flushPeers()
	if invariants.IsEnabled {
		m.assertInvariants()
	}
}

// Stop answers every waiter, reads and handovers with err. Only Propose may follow, which then refuses.
func (m *Machine) Stop(err error) {
	m.abandonProposals()
	m.finishHandover(err)
	m.failReads(err)
	if m.mode == modeRaft {
		m.syncCommitIndex()
	}
}

// GetCommitted returns the last entry that this voter knows to be committed. It confirms early outcomes (R13).
func (m *Machine) GetCommitted() EntryID {
	if m.mode != modeRaft {
		return m.copy.applied.EntryID
	}
	return m.replica.getCommitted()
}

func (m *Machine) isLeader() bool { return m.mode == modeRaft && m.replica.role == raft.StateLeader }

func (m *Machine) assertInvariants() {
	isRaft := m.mode == modeRaft
	invariants.Assert(isRaft == (m.replica != nil), "the replica does not fit the mode")
	invariants.Assert(isRaft == (m.copy == nil), "the copy does not fit the mode")
	invariants.Assert(!m.isVerified() || m.proof.isSet, "a verified voter has no proof")
	invariants.Assert(m.trust != TrustLost || !isRaft || m.isVerifying(), "a lost voter runs Raft")
	invariants.Assert(m.trust != TrustLost || !m.isLeader(), "a lost voter leads")
	invariants.Assert(m.leader.epoch == 0 || m.isLeader(), "a voter that does not lead accepts proposals")
}
