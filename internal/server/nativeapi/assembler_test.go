package nativeapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/protocol"
)

func TestPartialRequestsStayWithinTheShareOfTheirMember(t *testing.T) {
	const callID, partBytes = 7, 100
	pool := share.NewPool(share.Limit{Name: "receive_bytes", Capacity: 10 * partBytes})
	part := make([]byte, partBytes)
	wire.AppendUint(part[:0], callID)
	var refusals []error
	refuse := func(refusedID uint64, err error) {
		require.EqualValues(t, callID, refusedID)
		refusals = append(refusals, err)
	}
	add := func(assembler *requestAssembler, frameType uint8, frameCount int) (message []byte) {
		for range frameCount {
			messageType, added, err := assembler.add(frameType, part, refuse)
			require.NoError(t, err)
			require.Equal(t, added == nil, messageType == protocol.FramePart)
			message = added
			assembler.releaseComplete()
		}
		return message
	}
	newAssembler := func(owner identity.Key) *requestAssembler {
		return &requestAssembler{
			assembler:   protocol.MessageAssembler{MaxBytes: protocol.MaxRequestMessageBytes},
			reservation: pool.NewReservation(owner), maxReservedBytes: pool.GetMaxAmount(),
		}
	}
	stalled, second, other := newAssembler(identity.Key{1}), newAssembler(identity.Key{1}), newAssembler(identity.Key{2})

	add(stalled, protocol.FramePart, 6)
	add(second, protocol.FramePart, 50)
	require.EqualValues(t, 6*partBytes, pool.GetUsage().Used)
	require.Nil(t, add(second, protocol.FrameRequest, 1))
	require.Len(t, refusals, 1)
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(refusals[0]))
	require.ErrorContains(t, refusals[0], "limit receive_bytes")

	add(other, protocol.FramePart, 3)
	require.Len(t, add(other, protocol.FrameRequest, 1), 4*partBytes)
	require.Len(t, add(stalled, protocol.FrameRequest, 1), 7*partBytes)

	add(second, protocol.FramePart, 20)
	require.Len(t, add(second, protocol.FrameRequest, 1), 21*partBytes, "a request alone may exceed the share")
	require.Zero(t, pool.GetUsage().Used)
	require.Len(t, refusals, 1)
}

func TestUnreadRefusalsStayWithinTheShareOfTheirMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := share.NewPool(share.Limit{Capacity: 4 * reservationStepBytes})
		stream := &requestStream{reservation: pool.NewReservation(identity.Key{1})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for callID := range uint64(10_000) {
			stream.refuseUnread(ctx, callID, protocol.Errorf(protocol.CodeOverloaded, "limit receive_bytes"))
		}
		require.NotEmpty(t, stream.replies)
		require.LessOrEqual(t, int64(stream.responseBytes), pool.GetMaxAmount()+unreservedBytes)
		require.Zero(t, stream.requestBytes)
	})
}
