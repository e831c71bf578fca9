package consensus

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// scriptedPeer has a voter's key, and sends only what the test tells it to.
type scriptedPeer struct {
	voter     *testVoter
	transport *transport.Transport
}

// replaceByScripts stops voters and starts a scriptedPeer for each. The caller defers closeAll.
func (c *testCluster) replaceByScripts(voters []*testVoter) (peers []*scriptedPeer, closeAll func()) {
	for _, v := range voters {
		v.kill()
	}
	for _, v := range voters {
		p := &scriptedPeer{voter: v, transport: v.newTransport()}
		p.transport.SetMembers(c.founders)
		p.transport.HandleMessages(func(transport.Message) {})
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

func (p *scriptedPeer) send(recipient *testVoter, m core.Message) {
	p.voter.address(recipient, &m)
	require.NoError(p.voter.cluster.t, p.transport.SendMessage(recipient.key, uint8(m.Kind), encodeMessage(&m)))
}

func encodeMessage(m *core.Message) []byte { return bytes.Join(m.Encode(nil, nil), nil) }

// getRaftID relies on the voters joining in the order of their machines.
func (v *testVoter) getRaftID() uint64 { return uint64(slices.Index(v.cluster.voters, v) + 1) }

// getStartID returns the start that verified v, or 0.
func (v *testVoter) getStartID() uint64 {
	file, err := wal.OpenMarker(v.markerFS, "run/marker")
	require.NoError(v.cluster.t, err)
	defer file.Close()
	marker, _ := file.Read()
	return marker.StartID
}

// address fills in the fields that name the two voters and their starts.
func (v *testVoter) address(recipient *testVoter, m *core.Message) {
	m.From, m.To = cmp.Or(m.From, v.getRaftID()), recipient.getRaftID()
	switch m.Kind {
	case core.KindAppend, core.KindHeartbeat, core.KindBehind:
		m.StartID = recipient.getStartID()
	default:
		m.StartID = v.getStartID()
	}
}

// inject delivers m to v's loop as if sender had sent it, if it is well formed.
func (v *testVoter) inject(sender *testVoter, m *core.Message) {
	sender.address(v, m)
	if decoded, err := core.DecodeMessage(uint8(m.Kind), encodeMessage(m)); err == nil {
		v.node.inbox <- envelope{message: decoded, sender: sender.key}
		v.node.loop.step()
	}
}

func TestMessageInAnotherVotersNameIsDropped(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others, term := exclude(c.voters, leader), leader.getLeadership().Term()
		peers, closeAll := c.replaceByScripts(others[:1])
		defer closeAll()
		sendAs := func(claimed *testVoter) uint64 {
			peers[0].send(leader, core.Message{Kind: core.KindHeartbeat, From: claimed.getRaftID(), Term: term + 5})
			time.Sleep(50 * time.Millisecond)
			return leader.node.GetStatus().Term
		}
		require.Equal(c.t, term, sendAs(others[1]))
		require.Equal(c.t, term+5, sendAs(others[0]))
	})
}

func TestNoCampaignUntilVoterChangeIsApplied(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		v, position := others[0], others[0].store.Position()
		isRemoved := func(member membership.Member) bool { return member.Key == others[1].key }
		members, err := c.founders.Replace(slices.DeleteFunc(slices.Clone(c.founders.Members()), isRemoved))
		require.NoError(c.t, err)
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Members: members}
		change := wal.Entry{Index: position.RaftIndex + 1, Term: position.Term, Data: batch.Encode()}
		change.Control = core.VoterChangeControl
		c.isolate(v)
		v.inject(leader, &core.Message{
			Kind: core.KindAppend, Term: change.Term, Index: position.RaftIndex, LogTerm: position.Term,
			Entries: []wal.Entry{change},
		})
		time.Sleep(10 * time.Millisecond)
		v.isSyncStalled.Store(true) // the change is applied only after its commit index is synced
		v.inject(leader, &core.Message{Kind: core.KindHeartbeat, Term: change.Term, Commit: change.Index})
		v.inject(leader, &core.Message{Kind: core.KindTimeoutNow, Term: change.Term})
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
			leader.inject(v, &core.Message{Kind: core.KindAppendResponse, Term: leadership.Term(), Index: 1000})
			leader.inject(v, &core.Message{Kind: core.KindHeartbeatResponse, Term: leadership.Term(), Sequence: 1000})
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
					v.inject(sender, generateMessage(c.random, v.node.GetStatus()))
				}
			}
			time.Sleep(time.Duration(c.random.ExpFloat64() * float64(20*time.Millisecond)))
		}
	})
}

func generateMessage(random *rand.Rand, status Status) *core.Message {
	pickNear := func(value uint64) uint64 { return max(value+random.Uint64N(6), 3) - 3 }
	m := &core.Message{
		Kind:  core.Kind(1 + random.IntN(int(core.KindLaneProbeResponse))),
		Term:  max(status.Term, 1) - 1 + min(random.Uint64N(8), 1),
		Index: pickNear(status.CommitIndex), LogTerm: pickNear(status.Term),
		Commit: pickNear(status.CommitIndex), Hint: pickNear(status.CommitIndex),
		Sequence: random.Uint64N(4), Flags: core.Flags(random.Uint64N(256)), DiskStatus: core.DiskStatus(random.IntN(4)),
	}
	if random.IntN(200) == 0 {
		m.Term += 2
	}
	for offset := range random.Uint64N(3) {
		m.Entries = append(m.Entries, wal.Entry{Index: m.Index + offset + 1, Term: m.Term})
	}
	return m
}

// The promoted voter has one more entry than the others, and has not learned that its promotion is committed.
// The leader's last messages are injected: a heartbeat on the control lane overtakes an append on the data lane.
func TestPromotedLearnerWithLongestLogDoesNotBlockElections(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others, added := exclude(c.voters, leader), c.addLearner(leader)
		time.Sleep(time.Second)
		position, current := leader.store.Position(), leader.store.Members()
		members := slices.Clone(current.Members())
		members[len(members)-1].Learner = false
		promoted, err := current.Replace(members)
		require.NoError(c.t, err)
		c.network.SetNAT(leader.name, true) // a refused dial would start the election before the injected messages
		leader.kill()
		newEntry := func(offset uint64, members *membership.List) wal.Entry {
			batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: position.LogIndex, Members: members}
			return wal.Entry{Index: position.RaftIndex + offset, Term: position.Term, Data: batch.Encode()}
		}
		promotion, next := newEntry(1, promoted), newEntry(2, nil)
		promotion.Control = core.VoterChangeControl
		deliver := func(v *testVoter, kind core.Kind, commit uint64, entries ...wal.Entry) {
			v.inject(leader, &core.Message{
				Kind: kind, Term: position.Term, Index: position.RaftIndex, LogTerm: position.Term,
				Commit: commit, Entries: entries,
			})
			time.Sleep(10 * time.Millisecond)
		}
		deliver(added, core.KindAppend, position.RaftIndex, promotion, next)
		for _, v := range others {
			deliver(v, core.KindAppend, position.RaftIndex, promotion)
			deliver(v, core.KindHeartbeat, promotion.Index)
			require.Equal(c.t, promoted.Version(), v.store.Members().Version())
		}
		require.Equal(c.t, current.Version(), added.store.Members().Version())
		require.Equal(c.t, added.name, c.waitForLeader(c.voters).name)
	})
}

// The voter has entries of a deposed leader. A copy replaces them by fewer committed ones, and the
// process is killed while it still copies.
func TestVoterKilledAfterCopyReplacedItsSuffixIsVerified(t *testing.T) {
	runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
		others := exclude(c.voters, leader)
		v, position := others[0], others[0].store.Position()
		c.isolate(v)
		term := position.Term + 5
		request := &core.Message{Kind: core.KindAppend, Term: term, Index: position.RaftIndex, LogTerm: position.Term}
		for offset := range uint64(10) {
			request.Entries = append(request.Entries, wal.Entry{Index: position.RaftIndex + offset + 1, Term: term})
		}
		v.inject(others[1], request)
		leader.commitWrites(1)
		time.Sleep(time.Second)
		for _, other := range exclude(c.voters, v) {
			other.kill()
		}
		c.network.Heal()
		others[1].start()
		v.inject(others[1], &core.Message{Kind: core.KindBehind, Term: term, Index: 1000, LogTerm: term})
		c.waitUntil("it has copied", func() bool { return v.store.Position().LogIndex > position.LogIndex })
		require.Equal(c.t, StateCatchingUp, v.node.GetStatus().State)
		marker, _ := v.marker.Read()
		lastIndex, lastTerm := v.log.Last()
		require.True(c.t, lastIndex < marker.LastIndex && lastTerm < marker.LastTerm, "%+v", marker)
		v.kill()
		v.start()
		require.True(c.t, v.node.GetStatus().IsVerified)
	})
}
