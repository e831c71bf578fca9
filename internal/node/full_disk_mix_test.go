package node

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// requestMix makes the requests of clients that ignore a full disk. Each kind has a random weight.
type requestMix struct {
	random   *rand.Rand
	weighted []func() *protocol.Request
	session  protocol.RequestID
	leaseID  int64
	count    int
}

func newRequestMix(seed uint64) *requestMix {
	m := &requestMix{random: rand.New(rand.NewPCG(seed, 0))}
	makeFailedCompare := func(readKey string) *protocol.Request {
		request := makeTxn(makePut("created"))
		keyRange := protocol.KeyRange{Key: []byte(readKey)}
		request.Txn.Compares = []protocol.Compare{{KeyRange: keyRange, Field: protocol.FieldVersion}}
		request.Txn.Else = []protocol.Operation{{Kind: protocol.OperationRange, KeyRange: keyRange}}
		return request
	}
	makeDeletion := func(key string) *protocol.Request {
		return makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: []byte(key)}})
	}
	for _, makeRequest := range []func() *protocol.Request{
		func() *protocol.Request { return makeTxn(makePut("position")) },
		func() *protocol.Request { return makeFailedCompare("medium") },
		func() *protocol.Request { return makeFailedCompare("key/0") },
		func() *protocol.Request { return makeDeletion("missing") },
		func() *protocol.Request { return makeDeletion(fmt.Sprint("small/", m.random.IntN(smallKeyCount))) },
		func() *protocol.Request { return &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Minute} },
		func() *protocol.Request { return &protocol.Request{Kind: protocol.KindRenewLease, Lease: m.leaseID} },
		func() *protocol.Request { return &protocol.Request{Kind: protocol.KindRevokeLease, Lease: m.leaseID} },
	} {
		for range 1 << m.random.IntN(4) {
			m.weighted = append(m.weighted, makeRequest)
		}
	}
	return m
}

const smallKeyCount = 100

// makeRequest returns a request with a name, in the last session, or in a new session with a raised fence.
func (m *requestMix) makeRequest() *protocol.Request {
	m.count++
	request := m.weighted[m.random.IntN(len(m.weighted))]()
	switch form := m.random.IntN(3); {
	case request.Kind == protocol.KindRenewLease:
	case form == 0:
		request.ID.Name = fmt.Sprint("name-", m.count)
	case form == 1 && m.session.Session != 0:
		m.session.Sequence++
		m.session.FirstPending = m.session.Sequence
		request.ID = m.session
	default:
		m.session = protocol.RequestID{
			Session: uint64(m.count), Sequence: 1, FirstPending: 1, SessionTime: uint64(time.Now().UnixMilli()),
			Fence: protocol.Fence{ID: uint64(2*m.count + 1), Epoch: 1},
		}
		request.ID = m.session
	}
	return request
}

func TestPutsResumeAfterAnyMixOfRequestsOnFullDisks(t *testing.T) {
	const diskBytes, requestCount = 12 << 20, 800
	seedCount := uint64(4)
	if race.IsEnabled { // the race detector makes each seed ten times slower
		seedCount = 1
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				disks := c.limitDisks(syscall.ENOSPC, diskBytes, diskBytes, diskBytes)
				mix, leader := newRequestMix(seed), c.waitForLeader(c.voters)
				medium := makePut("medium")
				for range 3 << 10 {
					medium.Value = append(medium.Value, byte(mix.random.Uint32()))
				}
				puts := []protocol.Operation{medium}
				for number := range smallKeyCount {
					puts = append(puts, makePut("small/%d", number))
				}
				c.mustExecute(leader, makeTxn(puts...))

				// Either the keys fill the disks, or the log of their overwrites does.
				keyCount, retentionBytes := 1000, int64(1<<20)
				keys := protocol.NewPrefixRange([]byte("key/"))
				remedy := makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: keys})
				if seed%2 == 1 {
					keyCount, retentionBytes = 4, 2*diskBytes
					remedy = &protocol.Request{Kind: protocol.KindSetRetention, Index: 1 << 20}
				}
				c.setRetention(retentionBytes)
				var err error
				for number := 0; err == nil; number++ {
					err = c.putRandom(fmt.Sprint("key/", number%keyCount))
				}
				require.ErrorContains(t, err, "is nearly full")

				expectedCodes := []protocol.Code{0, protocol.CodeQuotaExceeded, protocol.CodeOverloaded, protocol.CodeLeaseNotFound}
				for range requestCount {
					response, err := c.execute(leader, mix.makeRequest())
					if err == nil && response.Lease != nil {
						mix.leaseID = response.Lease.ID
					}
					require.Contains(t, expectedCodes, protocol.GetCode(err), "request %d: %v", mix.count, err)
					time.Sleep(time.Millisecond)
				}

				c.mustExecute(leader, remedy)
				for deadline := time.Now().Add(time.Minute); c.putRandom("probe") != nil; time.Sleep(100 * time.Millisecond) {
					require.True(t, time.Now().Before(deadline), "puts did not resume")
				}
				for _, disk := range disks {
					require.Zero(t, disk.RefusalCount.Load())
				}
			})
		})
	}
}
