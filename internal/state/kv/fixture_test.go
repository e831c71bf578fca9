package kv

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var (
	adminKey  = identity.Key{10}
	truckKey  = identity.Key{11}
	truck2Key = identity.Key{12}
)

// fixture is a leader whose batches the test applies when it chooses.
type fixture struct {
	t            testing.TB
	replica      *storetest.Replica
	evaluator    *Evaluator
	unapplied    []*Batch
	inactive     map[identity.Key]bool
	logCopiesErr error
	stalled      []identity.Key
	verifying    []identity.Key
	// isLinkIncomplete means that the last voter change still lacks signatures.
	isLinkIncomplete bool
	signers          []identity.PrivateKey // of the voters that addVoter has added
	// maxClusterVersions holds what each voter has reported.
	maxClusterVersions map[identity.Key]version.Protocol
}

func newFixture(t testing.TB) *fixture { return newFixtureAtVersion(t, version.Current) }

func newFixtureAtVersion(t testing.TB, clusterVersion version.Protocol) *fixture {
	members := []membership.Member{
		{Name: "admin", Key: adminKey, Role: membership.RoleClient, Read: membership.AllPrefixes, Write: membership.AllPrefixes, Admin: true},
		{Name: "truck", Key: truckKey, Role: membership.RoleClient, Read: []string{"truck/1/"}, Write: []string{"truck/1/", "inbox/"}},
		{Name: "truck2", Key: truck2Key, Role: membership.RoleLeaf, Read: []string{"truck/2/"}, Write: []string{"truck/2/"}},
	}
	for number := range byte(3) {
		members = append(members, membership.Member{Name: fmt.Sprint("voter", number+1), Key: identity.Key{number + 1}, Role: membership.RoleVoter})
	}
	list, err := membership.NewList(members)
	require.NoError(t, err)
	replica := storetest.NewReplica(t, store.Options{InitialMembers: list, InitialVersion: clusterVersion})
	f := &fixture{t: t, replica: replica, inactive: map[identity.Key]bool{}}
	f.changeLeader()
	return f
}

func (f *fixture) IsActive(key identity.Key) bool   { return !f.inactive[key] }
func (f *fixture) IsStalled(key identity.Key) bool  { return slices.Contains(f.stalled, key) }
func (f *fixture) IsCaughtUp(key identity.Key) bool { return !f.inactive[key] }

func (f *fixture) IsVerifying(key identity.Key) bool { return slices.Contains(f.verifying, key) }

func (f *fixture) CheckLogCopies(_, _ *membership.List) error { return f.logCopiesErr }

func (f *fixture) GetVersionLimit(key identity.Key) version.Limit {
	return version.Limit{Build: f.maxClusterVersions[key], Accepted: f.maxClusterVersions[key]}
}

// changeLeader loses the unapplied batches.
func (f *fixture) changeLeader() {
	f.evaluator, f.unapplied = NewEvaluator(f.replica.Store, f, 3), nil
}

func (f *fixture) finishBatch() { f.unapplied = append(f.unapplied, f.evaluator.FinishBatch()) }

func (f *fixture) applyOldestBatch() {
	batch := f.unapplied[0]
	f.unapplied = f.unapplied[1:]
	require.NoError(f.t, f.replica.Commit([]wal.Entry{{Index: f.replica.Position().RaftIndex + 1, Term: 1, Data: batch.Encode(record.CompressionS2)}}))
	f.evaluator.Release(batch)
}

func (f *fixture) commit() {
	for f.finishBatch(); len(f.unapplied) > 0; {
		f.applyOldestBatch()
	}
}

func (f *fixture) getAccess(caller identity.Key) *Access {
	access, err := NewAccess(f.replica.Members(), caller, protocol.Origin{})
	require.NoError(f.t, err)
	return &access
}

func (f *fixture) evaluateAs(caller identity.Key, request *protocol.Request) (*protocol.Response, error) {
	require.NoError(f.t, Validate(request, protocol.DefaultMaxRequestBytes))
	return f.evaluator.Evaluate(&Write{Request: request, Access: *f.getAccess(caller), PayloadHash: HashPayload(request)})
}

func (f *fixture) mustEvaluate(request *protocol.Request) *protocol.Response {
	f.t.Helper()
	response, err := f.evaluateAs(adminKey, request)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) requireRefusal(expected protocol.Code, request *protocol.Request) {
	f.t.Helper()
	_, err := f.evaluateAs(adminKey, request)
	require.Equal(f.t, expected, protocol.GetCode(err), "error: %v", err)
}

// advanceClock moves the cluster time to now and commits what expires.
func (f *fixture) advanceClock(now time.Duration) {
	f.evaluator.SetClusterTime(now)
	for hasMore := true; hasMore; f.commit() {
		var err error
		hasMore, err = f.evaluator.Expire(now)
		require.NoError(f.t, err)
	}
}

func (f *fixture) listKeys(space store.Space) (keys []string) {
	require.NoError(f.t, f.replica.Scan([]byte{0}, nil, store.Query{Space: space}, func(keyValue record.KeyValue) bool {
		keys = append(keys, string(keyValue.Key))
		return true
	}))
	isClusterVersion := func(key string) bool { return space == store.SpaceSystem && key == "V" }
	return slices.DeleteFunc(keys, isClusterVersion)
}

func makeKey(key string) protocol.KeyRange { return protocol.KeyRange{Key: []byte(key)} }

func makePut(key, value string) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, KeyRange: makeKey(key), Value: []byte(value)}
}

func makeLeasedPut(key string, lease int64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPut, KeyRange: makeKey(key), Lease: lease}
}

func makeTxn(operations ...protocol.Operation) *protocol.Request {
	return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: operations}}
}

func withID(id protocol.RequestID, request *protocol.Request) *protocol.Request {
	request.ID = id
	return request
}
