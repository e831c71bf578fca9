package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

var wallEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// startLeader is changeLeader with a limit on request IDs, and a wall clock that follows the cluster time.
func (f *fixture) startLeader(maxNamedRequests int) {
	e := NewEvaluator(f.replica.Store, f, maxNamedRequests)
	e.getWallTime = func() time.Time { return wallEpoch.Add(e.now) }
	f.evaluator, f.unapplied = e, nil
}

// finishExpiry runs the steps of everything that is due at now.
func (f *fixture) finishExpiry(now time.Duration) {
	for range 20 {
		f.advanceClock(now)
	}
}

func makeTimedName(created time.Time, number uint64) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(created.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|number)
	return id.String()
}

func makeNamedPut(caller identity.Key, name string) *protocol.Request {
	key := "inbox/a"
	if caller == truck2Key {
		key = "truck/2/a"
	}
	return withID(protocol.RequestID{Name: name}, makeTxn(makePut(key, "1")))
}

func (f *fixture) putNamed(caller identity.Key, name string) (*protocol.Response, error) {
	return f.evaluateAs(caller, makeNamedPut(caller, name))
}

func (f *fixture) requireNamedCode(expected protocol.Code, caller identity.Key, name string) {
	f.t.Helper()
	_, err := f.putNamed(caller, name)
	require.Equal(f.t, expected, protocol.GetCode(err), "request ID %s: %v", name, err)
}

func (f *fixture) getHeld(tag byte, owner identity.Key) int64 {
	held, err := readCount(f.evaluator.overlay, makeHeldKey(tag, owner)...)
	require.NoError(f.t, err)
	return held
}

// requireExactCounts compares the total of each tag, and the sum over its owners, with its keys.
func (f *fixture) requireExactCounts(tags ...byte) {
	f.t.Helper()
	f.commit()
	for _, tag := range tags {
		var keyCount, heldCount int64
		require.NoError(f.t, scanSystemPrefix(f.replica, []byte{tag}, systemKeysQuery, func(record.KeyValue) bool {
			keyCount++
			return true
		}))
		listed, err := readHoldings(f.replica, tag, f.replica.Members(), &firstKeys{})
		require.NoError(f.t, err)
		for _, held := range listed.owners {
			heldCount += held.count
		}
		total, err := readCount(f.replica, tagCount, tag)
		require.NoError(f.t, err)
		require.Equal(f.t, [2]int64{keyCount, keyCount}, [2]int64{total, heldCount}, "tag %c", tag)
	}
}

func makeRemoval(name string) *protocol.Request {
	change := &protocol.MemberChange{Remove: []string{name}}
	return &protocol.Request{Kind: protocol.KindChangeMembers, MemberChange: change}
}

// fillShare repeats the request of newRequest as caller until its quota refuses it.
func (f *fixture) fillShare(caller identity.Key, newRequest func(number int) *protocol.Request) (admittedCount int) {
	access := f.getAccess(caller)
	for ; ; admittedCount++ {
		request := newRequest(admittedCount)
		_, err := f.evaluator.Evaluate(&Write{Request: request, Access: *access, PayloadHash: HashPayload(request)})
		if err != nil {
			require.Equal(f.t, protocol.CodeQuotaExceeded, protocol.GetCode(err), "%v", err)
			f.commit()
			return admittedCount
		}
		if admittedCount%500 == 0 {
			f.commit()
		}
	}
}

func TestMemberAtItsShareIsRefusedAloneAndItsRemovalFreesIt(t *testing.T) {
	for _, limit := range []*quota{&sessionQuota, &leaseQuota, &producerQuota, &fenceQuota} {
		defer func(capacity int64) { limit.Capacity = capacity }(limit.Capacity)
		limit.Capacity = 1000
	}
	for name, newRequest := range map[string]func(caller identity.Key, number int) *protocol.Request{
		"sessions": func(identity.Key, int) *protocol.Request { return &protocol.Request{Kind: protocol.KindOpenSession} },
		"leases": func(identity.Key, int) *protocol.Request {
			return &protocol.Request{Kind: protocol.KindGrantLease, TTL: time.Hour}
		},
		"request_ids": func(caller identity.Key, _ int) *protocol.Request { return makeNamedPut(caller, uuid.NewString()) },
		"write_fences": func(identity.Key, int) *protocol.Request {
			return withID(protocol.RequestID{Fence: protocol.Fence{ID: rand.Uint64() | 1, Epoch: 1}}, makeTxn())
		},
		"producers": func(caller identity.Key, _ int) *protocol.Request {
			return makeNamedPut(caller, protocol.FormatSequenceName(uuid.NewString(), 1))
		},
	} {
		f, registry, refusals := newFixture(t), &share.Registry{}, &Refusals{}
		f.startLeader(800)
		f.evaluator.CountRefusals(refusals)
		ReportQuotas(registry, f.replica.Store, 800, refusals)
		fill := func(caller identity.Key) int {
			return f.fillShare(caller, func(number int) *protocol.Request { return newRequest(caller, number) })
		}
		require.Equal(t, 800, fill(truckKey), name)
		getName := func(key identity.Key) string { return f.replica.Members().FindByKey(key).Name }
		expected := fmt.Sprintf("limit %s: 800 of 1,000 used; truck holds 800 of its share of 800", name)
		require.Contains(t, registry.ListWarnings(getName), expected)
		require.Equal(t, 160, fill(truck2Key), name)
		require.Equal(t, 32, fill(adminKey), name)
		require.Equal(t, 10, fill(identity.Key{1}), "%s: the reserve of an admin", name)

		f.mustEvaluate(withID(protocol.RequestID{Name: "remove"}, makeRemoval("truck")))
		f.finishExpiry(time.Second)
		f.finishExpiry(3 * time.Second)
		require.InDelta(t, 766-160, fill(truck2Key), 1, name)
		f.requireExactCounts(tagSession, tagLease, tagNamed, tagProducer, tagSequenced, tagFence)
	}
}

func TestCountsOfVersion1AreMigratedWhileTheyChange(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	f.startLeader(100)
	owners, expected := map[int64]identity.Key{}, map[identity.Key]int64{}
	toggleLease := func() {
		id := 1 + random.Int64N(2000)
		request := &protocol.Request{Kind: protocol.KindRevokeLease, Lease: id}
		owner, exists := owners[id]
		if exists {
			delete(owners, id)
			expected[owner]--
		} else {
			owner, request.Kind, request.TTL = []identity.Key{truckKey, truck2Key}[id%2], protocol.KindGrantLease, time.Hour
			owners[id] = owner
			expected[owner]++
		}
		_, err := f.evaluateAs(owner, request)
		require.NoError(t, err)
	}
	for range 2000 {
		toggleLease()
	}
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindOpenSession})
	f.commit()
	for _, tag := range []byte{tagHeld, tagMigration} { // version 1 had neither
		err := scanSystemPrefix(f.evaluator.state, []byte{tag}, systemKeysQuery, func(stored record.KeyValue) bool {
			f.evaluator.deleteSystem(slices.Clone(stored.Key))
			return true
		})
		require.NoError(t, err)
	}
	f.commit()
	f.startLeader(100)
	for range 8 {
		for range 100 {
			toggleLease()
		}
		f.advanceClock(time.Second)
		f.startLeader(100)
	}
	for owner, count := range expected {
		require.Equal(t, count, f.getHeld(tagLease, owner))
	}
	require.EqualValues(t, 1, f.getHeld(tagSession, adminKey))
	f.requireExactCounts(tagLease, tagSession)
}

func TestGrowthRefusalLeavesDeletesRetriesAndTheRequestID(t *testing.T) {
	f := newFixture(t)
	f.requireNamedCode(0, adminKey, "before")
	f.mustEvaluate(makeTxn(makePut("large", string(make([]byte, 2*maxStoredResultBytes)))))
	f.evaluator.RefuseGrowth(protocol.Errorf(protocol.CodeQuotaExceeded, "the disk is full"))
	f.requireNamedCode(0, adminKey, "before")
	f.requireNamedCode(protocol.CodeQuotaExceeded, adminKey, "during")
	f.requireRefusal(protocol.CodeQuotaExceeded,
		makeTxn(protocol.Operation{Kind: protocol.OperationAppend, KeyRange: makeKey("topic")}))
	returning := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey("large"), PreviousValue: true}
	f.requireRefusal(protocol.CodeQuotaExceeded, withID(protocol.RequestID{Name: "large"}, makeTxn(returning)))
	f.mustEvaluate(makeTxn(returning))
	deletion := makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: makeKey("inbox/a")})
	deletion.Txn.Else = []protocol.Operation{makePut("unused", "1")}
	require.EqualValues(t, 1, f.mustEvaluate(deletion).Txn.Results[0].Count)
	f.mustEvaluate(makeRemoval("truck"))
	f.commit()
	f.evaluator.RefuseGrowth(nil)
	f.requireNamedCode(0, adminKey, "during")
}
