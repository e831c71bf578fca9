package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func TestRestoreEndsASmallLeaseOnlyIfItJoinedAQueue(t *testing.T) {
	type operations = []protocol.Operation
	put, key := makeLeasedPut("truck/7", 7), protocol.KeyRange{Key: []byte("truck/7")}
	read := protocol.Operation{Kind: protocol.OperationRange, KeyRange: key}
	makeCreation := func(field protocol.Field, then operations, otherwise ...protocol.Operation) *protocol.Request {
		compares := []protocol.Compare{{KeyRange: key, Field: field}}
		return &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Compares: compares, Then: then, Else: otherwise}}
	}
	campaign := makeCreation(protocol.FieldCreateIndex, operations{put}, read)
	for name, test := range map[string]struct {
		requests []*protocol.Request
		isLock   bool
	}{
		"put":                {[]*protocol.Request{makeTxn(put), makeTxn(put)}, false},
		"creation":           {[]*protocol.Request{makeCreation(protocol.FieldCreateIndex, operations{put})}, false},
		"package lock":       {[]*protocol.Request{makeCreation(protocol.FieldVersion, operations{read, put}, read)}, true},
		"campaign, then put": {[]*protocol.Request{campaign, makeTxn(put)}, true},
		"put, then campaign": {[]*protocol.Request{makeTxn(put), campaign}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease, Lease: 7, TTL: time.Hour})
			f.mustEvaluate(makeTxn(makeLeasedPut("route", 7)))
			for _, request := range test.requests {
				f.mustEvaluate(request)
			}
			f.commit()

			changes, err := ListRestoreChanges(f.replica.Store, f.replica.Members(), 1000)
			require.NoError(t, err)
			var deletedKeys, expectedKeys []string
			for _, change := range changes {
				if change.Kind == record.KindDelete {
					deletedKeys = append(deletedKeys, string(change.Key))
				}
			}
			if test.isLock {
				expectedKeys = []string{"route", "truck/7"}
			}
			require.ElementsMatch(t, expectedKeys, deletedKeys)
		})
	}
}
