package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestJoinFailsIfItsGrantHidesThePlainHolder(t *testing.T) {
	f := newFixture(t)
	narrowed := *f.replica.Members().FindByKey(truckKey)
	narrowed.Read, narrowed.Write = []string{"dock/"}, []string{"dock/"}
	f.commitMemberChange(protocol.MemberChange{Update: []membership.Member{narrowed}})
	holder, contender := f.grantWithKeys(adminKey, "dock"), f.grantWithKeys(truckKey)

	key := fmt.Sprintf("dock/%x", contender)
	readNewest := protocol.Operation{
		Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange([]byte("dock/")),
		Range: &protocol.RangeOptions{SortField: protocol.FieldCreateIndex, Limit: 1, Descending: true},
	}
	join := makeTxn(readNewest, makeLeasedPut(key, contender))
	join.Txn.Compares = []protocol.Compare{{KeyRange: makeKey(key), Field: protocol.FieldVersion}}
	_, err := f.evaluateAs(truckKey, join)
	require.Equal(t, protocol.CodeLockHeld, protocol.GetCode(err))

	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeLease, Lease: holder})
	_, err = f.evaluateAs(truckKey, join)
	require.NoError(t, err)
}
