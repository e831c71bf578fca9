package nativeapi

import (
	"context"

	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// requestAssembler joins the frames of a request within its member's share of the memory for that. It does not wait for
// memory, because streams that each hold a part of a request would wait for each other.
type requestAssembler struct {
	assembler   protocol.MessageAssembler
	reservation *share.Reservation
	// maxReservedBytes is a whole share, so that the largest request also fits on a small node.
	maxReservedBytes int64
	partialBytes     int
	// refusal is not nil while the rest of the request with refusedCallID is discarded.
	refusal       error
	refusedCallID uint64
}

func (r *requestStream) newAssembler() *requestAssembler {
	pool := r.server.getMemory().GetReceivePool()
	return &requestAssembler{
		assembler:   protocol.MessageAssembler{MaxBytes: protocol.MaxRequestMessageBytes},
		reservation: pool.NewReservation(r.caller.Key), maxReservedBytes: pool.GetMaxAmount(),
	}
}

// add is protocol.MessageAssembler.Add. For the last frame of a request that it has discarded, it calls refuse and
// returns FramePart.
func (a *requestAssembler) add(
	frameType uint8, payload []byte, refuse func(callID uint64, err error),
) (messageType uint8, message []byte, err error) {
	if a.refusal != nil {
		if frameType != protocol.FramePart {
			refuse(a.refusedCallID, a.refusal)
			a.refusal = nil
		}
		return protocol.FramePart, nil, nil
	}
	message, err = a.assembler.Add(frameType, payload)
	if err != nil {
		return 0, nil, err
	}
	if frameType != protocol.FramePart {
		a.partialBytes = 0
		return frameType, message, nil
	}
	a.partialBytes += len(payload)
	if exceeded := a.reservation.Grow(min(int64(a.partialBytes), a.maxReservedBytes)); exceeded != nil {
		partial, _ := a.assembler.Add(protocol.FrameRequest, nil) // it adds no bytes, so it cannot fail
		a.refusedCallID, _, err = protocol.SplitCallID(partial)
		a.refusal, a.partialBytes = protocol.Errorf(protocol.CodeOverloaded, "%v", exceeded), 0
	}
	return protocol.FramePart, nil, err
}

// releaseComplete frees the memory of a complete or discarded request, once the stream has taken it over.
func (a *requestAssembler) releaseComplete() {
	if a.partialBytes == 0 {
		a.reservation.Release()
	}
}

// refuseUnread waits for room like any request, or the refusals for a client that reads nothing would have no bound.
func (r *requestStream) refuseUnread(ctx context.Context, callID uint64, err error) {
	if r.reserveBytes(ctx, overheadBytes) == nil {
		r.addReply(reply{callID: callID}, overheadBytes, false, nil, err)
	}
}
