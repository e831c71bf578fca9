package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/record"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wal"
)

// scriptedPeer has a voter's key, and sends only what the test tells it to.
type scriptedPeer struct {
	voter     *testVoter
	transport *transport.Transport
	received  chan *message
}

// replaceByScripts stops voters and starts a scriptedPeer for each. The caller defers closeAll.
func (c *testCluster) replaceByScripts(voters []*testVoter) (peers []*scriptedPeer, closeAll func()) {
	for _, v := range voters {
		v.kill()
	}
	for _, v := range voters {
		p := &scriptedPeer{voter: v, transport: v.newTransport(), received: make(chan *message, 10_000)}
		p.transport.SetMembers(c.founders)
		p.transport.HandleMessages(func(received transport.Message) {
			if m, err := decodeMessage(received.Type, received.Payload); err == nil {
				p.received <- m
			}
		})
		require.NoError(c.t, p.transport.Start())
		peers = append(peers, p)
	}
	time.Sleep(time.Second)
	return peers, func() {
		for _, p := range peers {
			p.transport.Close()
		}
	}
}

func (p *scriptedPeer) send(recipient *testVoter, m message) {
	if m.to = recipient.getRaftID(); m.from == 0 {
		m.from = p.voter.getRaftID()
	}
	require.NoError(p.voter.cluster.t, p.transport.SendMessage(recipient.key, uint8(m.kind), encodeMessage(&m)))
}

// receive discards messages until one has the expected kind.
func (p *scriptedPeer) receive(expected kind) *message {
	for timeout := time.After(10 * time.Second); ; {
		select {
		case m := <-p.received:
			if m.kind == expected {
				return m
			}
		case <-timeout:
			p.voter.cluster.t.Fatalf("%s received no message of kind %d", p.voter.name, expected)
		}
	}
}

func (v *testVoter) getRaftID() uint64 { return v.cluster.founders.FindByKey(v.key).RaftID }

// inject delivers m to v's loop as if sender had sent it, if it is well formed.
func (v *testVoter) inject(sender *testVoter, m *message) {
	m.from, m.to = sender.getRaftID(), v.getRaftID()
	if decoded, err := decodeMessage(uint8(m.kind), encodeMessage(m)); err == nil {
		v.node.inbox <- envelope{message: decoded, sender: sender.key}
	}
}

func TestMessageInAnotherVotersNameIsDropped(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others, term := exclude(c.voters, leader), leader.getLeadership().Term()
		peers, closeAll := c.replaceByScripts(others[:1])
		defer closeAll()
		sendAs := func(claimed *testVoter) uint64 {
			peers[0].send(leader, message{kind: kindHeartbeat, from: claimed.getRaftID(), term: term + 5})
			time.Sleep(50 * time.Millisecond)
			return leader.node.GetStatus().Term
		}
		require.Equal(c.t, term, sendAs(others[1]))
		require.Equal(c.t, term+5, sendAs(others[0]))
	})
}

func TestPreVoteIsGrantedOnlyFromThePreviousTerm(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, v *testVoter) {
		peers, closeAll := c.replaceByScripts(exclude(c.voters, v))
		defer closeAll()
		peers[0].send(v, message{kind: kindPreVote, term: 10, index: 100, logTerm: 9})
		require.False(c.t, peers[0].receive(kindPreVoteResponse).flags.has(flagRejected))
		v.cutPower()
		v.start()
		require.EqualValues(c.t, 9, v.node.GetStatus().Term)
	})
}

func TestRecoveryVoteMustMatchTheReport(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, v *testVoter) {
		earlierBootID := v.transport.BootID()
		v.cutPower()
		v.start()
		peers, closeAll := c.replaceByScripts(exclude(c.voters, v))
		defer closeAll()
		isGranted := func(edit func(*message)) bool {
			m := message{kind: kindRecoveryVote, term: 10, index: 100, logTerm: 8, trust: trustPresumed, bootID: v.transport.BootID()}
			edit(&m)
			peers[0].send(v, m)
			return !peers[0].receive(kindRecoveryVoteResponse).flags.has(flagRejected)
		}
		require.False(c.t, isGranted(func(m *message) { m.bootID = earlierBootID }))
		require.False(c.t, isGranted(func(m *message) { m.trust = trustVerified }))
		require.False(c.t, isGranted(func(m *message) { m.index, m.logTerm = 1, 1 }))
		require.True(c.t, isGranted(func(*message) {}))
		require.False(c.t, v.node.GetStatus().IsVerified)
	})
}

func TestJointRecoveryNeedsEveryParticipant(t *testing.T) {
	runStartedCluster(t, 5, func(c *testCluster, v *testVoter) {
		v.cutPower()
		peers, closeAll := c.replaceByScripts(exclude(c.voters, v))
		defer closeAll()
		v.start()
		for _, p := range peers {
			p.receive(kindPoll)
		}
		for _, p := range peers {
			p.send(v, message{kind: kindReport, term: 7, index: 1, logTerm: 1, trust: trustPresumed})
		}
		for _, p := range peers {
			require.False(c.t, v.node.GetStatus().IsLeader)
			request := p.receive(kindRecoveryVote)
			require.Greater(c.t, request.term, uint64(7))
			p.send(v, message{kind: kindRecoveryVoteResponse, term: request.term, sequence: request.sequence})
			time.Sleep(50 * time.Millisecond)
		}
		require.True(c.t, v.node.GetStatus().IsLeader)
	})
}

func TestNoCampaignUntilVoterChangeIsApplied(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		v, position := others[0], others[0].store.Position()
		members, err := c.founders.Replace(slices.DeleteFunc(slices.Clone(c.founders.Members()), func(member membership.Member) bool { return member.Key == others[1].key }))
		require.NoError(c.t, err)
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Members: members}
		change := wal.Entry{Index: position.RaftIndex + 1, Term: position.Term, Control: voterChangeControl, Data: batch.Encode()}
		c.isolate(v)
		v.inject(leader, &message{kind: kindAppend, term: change.Term, index: position.RaftIndex, logTerm: position.Term, entries: []wal.Entry{change}})
		time.Sleep(10 * time.Millisecond)
		v.isSyncStalled.Store(true) // the change is applied only after its commit index is synced
		v.inject(leader, &message{kind: kindHeartbeat, term: change.Term, commit: change.Index})
		v.inject(leader, &message{kind: kindTimeoutNow, term: change.Term})
		time.Sleep(50 * time.Millisecond)
		require.Equal(c.t, change.Term, v.node.GetStatus().Term)
		v.isSyncStalled.Store(false)
		time.Sleep(50 * time.Millisecond)
		require.Equal(c.t, change.Term+1, v.node.GetStatus().Term)
	})
}

func TestOutOfRangeResponsesAreDropped(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		leadership := leader.getLeadership()
		for _, v := range exclude(c.voters, leader) {
			leader.inject(v, &message{kind: kindAppendResponse, term: leadership.Term(), index: 1000})
			leader.inject(v, &message{kind: kindHeartbeatResponse, term: leadership.Term(), sequence: 1000})
		}
		c.verify()
		leader.requireLeadership(leadership)
	})
}

// Well-formed but arbitrary messages may break consensus, since voters are
// trusted, but must not panic. Their fields are near the recipient's own.
func TestArbitraryMessagesDoNotPanic(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		sender := exclude(c.voters, leader)[0]
		sender.kill()
		for range 300 * *seedCount {
			for _, v := range c.getRunning() {
				if v.node.Err() != nil {
					continue
				}
				for range 5 {
					m := generateMessage(c.random, v.node.GetStatus())
					m.bootID = v.transport.BootID()
					v.inject(sender, m)
				}
			}
			time.Sleep(time.Duration(c.random.ExpFloat64() * float64(20*time.Millisecond)))
		}
	})
}

func generateMessage(random *rand.Rand, status Status) *message {
	pickNear := func(value uint64) uint64 { return max(value+random.Uint64N(6), 3) - 3 }
	m := &message{
		kind: kind(1 + random.IntN(int(kindLaneProbeResponse))), term: max(status.Term, 1) - 1 + min(random.Uint64N(8), 1),
		index: pickNear(status.CommitIndex), logTerm: pickNear(status.Term), commit: pickNear(status.CommitIndex), hint: pickNear(status.CommitIndex),
		sequence: random.Uint64N(4), flags: flags(random.Uint64N(256)), trust: trust(random.IntN(4)),
	}
	if random.IntN(200) == 0 {
		m.term += 2
	}
	for offset := range random.Uint64N(3) {
		m.entries = append(m.entries, wal.Entry{Index: m.index + offset + 1, Term: m.term})
	}
	return m
}
