package rpc_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestWatchSkipsNoMemberChangeOnAReleasedVoter(t *testing.T) {
	allVoters := []string{"v0", "v1", "v2"}
	for name, test := range map[string]struct {
		releasedNames     []string
		isAdmin, isPinned bool
		// omittedIndex is that of a member change, or 0.
		omittedIndex    uint64
		expectedIndexes []uint64
		expectedCode    protocol.Code
	}{
		"another voter is upgraded": {
			releasedNames: allVoters[:2], isAdmin: true, omittedIndex: 11, expectedIndexes: []uint64{10, 11, 12},
		},
		"the change is the last index": {
			releasedNames: allVoters[:2], isAdmin: true, omittedIndex: 12, expectedIndexes: []uint64{10, 11, 12},
		},
		"pinned": {
			releasedNames: allVoters[:2], isAdmin: true, isPinned: true, omittedIndex: 11,
			expectedIndexes: []uint64{10}, expectedCode: protocol.CodeUnsupported,
		},
		"rolled back": {
			releasedNames: allVoters, isAdmin: true, omittedIndex: 11,
			expectedIndexes: []uint64{10}, expectedCode: protocol.CodeUnsupported,
		},
		"no member change": {releasedNames: allVoters, isAdmin: true, expectedIndexes: []uint64{10, 11, 12}},
		"no admin":         {releasedNames: allVoters, omittedIndex: 11, expectedIndexes: []uint64{10, 12}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startMixedCluster(t, test.isAdmin, test.releasedNames...)
				var indexes []uint64
				cluster.serveWatch = func(node *fakeNode, send sendFunc) error {
					var startIndex uint64
					cluster.update(func() { startIndex = 10 + uint64(len(indexes)) })
					response := &protocol.WatchResponse{LogIndex: 12}
					for index := startIndex; index <= response.LogIndex; index++ {
						if index != test.omittedIndex || !slices.Contains(test.releasedNames, node.name) {
							response.Events = append(response.Events, newWatchResponse(index, index, "a").Events...)
						}
					}
					return send(response)
				}
				ctx := t.Context()
				if test.isPinned {
					ctx = rpc.WithWatchNode(ctx, cluster.voters[1].key)
				}
				request := &protocol.WatchRequest{
					KeyRange: protocol.NewPrefixRange(nil), StartIndex: 10, EndIndex: 12,
					IncludeEvents: true, IncludeMemberChanges: true,
				}
				err := cluster.newClient(rpc.Config{}).Watch(ctx, request, func(response *protocol.WatchResponse) error {
					for _, event := range response.Events {
						cluster.update(func() { indexes = append(indexes, event.ModIndex) })
					}
					return nil
				})
				require.Equal(t, test.expectedCode, protocol.GetCode(err), "%v", err)
				require.Equal(t, test.expectedIndexes, indexes)
			})
		})
	}
}
