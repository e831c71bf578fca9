package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// version2Forwarder evaluates the writes of a leaf at cluster version 2. It refuses those with refusedCtx.
type version2Forwarder struct {
	Forwarder
	evaluator  *kv.Evaluator
	access     kv.Access
	refusedCtx context.Context
}

func (f *version2Forwarder) Submit(
	ctx context.Context, request *protocol.Request, done func(*protocol.Response, error),
) {
	if ctx == f.refusedCtx {
		done(nil, protocol.Errorf(protocol.CodeInvalidArgument,
			"request ID has no scope; an earlier call with it may have applied, so do not repeat that under another ID"))
		return
	}
	done(f.evaluator.Evaluate(&kv.Write{Request: request, Access: f.access, PayloadHash: kv.HashPayload(request)}))
}

func TestUpgradedLeafReplaysAnUnscopedIDAndExecutesNone(t *testing.T) {
	leafKey, origin := identity.Key{9}, protocol.Origin{Forwarded: true}
	members, err := membership.NewList([]membership.Member{
		{Name: "voter", Key: voterKey, Role: membership.RoleVoter},
		{Name: "truck", Key: leafKey, Role: membership.RoleLeaf, Read: []string{"truck/"}, Write: []string{"truck/"}},
	})
	require.NoError(t, err)
	replica := storetest.NewReplica(t, store.Options{InitialMembers: members, InitialVersion: version.V2})
	forwarder := &version2Forwarder{evaluator: kv.NewEvaluator(replica.Store, nil, 1000)}
	forwarder.access, err = kv.NewAccess(members, leafKey, origin)
	require.NoError(t, err)
	s := &Service{config: Config{Self: leafKey, Store: replica.Store}, forwarder: forwarder}
	put := func(name string) (response *protocol.Response, err error) {
		operation := protocol.Operation{Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte("truck/a")}}
		request := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{operation}}}
		request.ID.Name = name
		finished := make(chan struct{})
		s.forward(t.Context(), Caller{Forward: true}, request, func(result *protocol.Response, refusal error) {
			response, err = result, refusal
			close(finished)
		})
		<-finished
		return response, err
	}
	first, err := put("applied")
	require.NoError(t, err)

	forwarder.refusedCtx = t.Context()
	retry, err := put("applied")
	require.NoError(t, err)
	require.Equal(t, first.LogIndex, retry.LogIndex)
	for range 2 {
		_, err = put("new")
		require.Equal(t, protocol.CodeInvalidArgument, protocol.GetCode(err))
	}

	forwarder.refusedCtx = nil
	later, err := put("new")
	require.NoError(t, err)
	require.Equal(t, first.LogIndex+1, later.LogIndex, "no probe has written, or used up the name")
}
