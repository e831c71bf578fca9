package service

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestReadsOfManyLeasesWaitForAScanSlotUntilTheirContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(newVoterConfig(t))
		defer s.Close()
		for s.limits.smallScans.TryAcquire(voterKey, 1) == nil { //nolint:revive // it takes every slot
		}
		for _, request := range []*protocol.Request{
			{Kind: protocol.KindListLeases},
			{Kind: protocol.KindGetLease, Lease: 1, IncludeKeys: true},
		} {
			request.Read.Local = true
			ctx, cancel := context.WithCancel(t.Context())
			results := make(chan error, 1)
			s.Submit(ctx, Caller{Key: voterKey}, request, func(_ *protocol.Response, err error) { results <- err })
			synctest.Wait()
			require.Empty(t, results)
			cancel()
			require.Error(t, <-results)
		}
	})
}
