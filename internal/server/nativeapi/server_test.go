package nativeapi

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/projection"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/service"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

type submission struct {
	ctx  context.Context
	done func(*protocol.Response, error)
}

// fixture is a backend that answers nothing by itself, and the client end of one request stream to it.
type fixture struct {
	Backend
	t           *testing.T
	server      *Server
	stream      *transport.Stream
	submissions chan submission
}

func (f *fixture) Submit(ctx context.Context, _ service.Caller, _ *protocol.Request, done func(*protocol.Response, error)) {
	f.submissions <- submission{ctx, done}
}
func (*fixture) GetView() protocol.View    { return protocol.View{} }
func (*fixture) Members() *membership.List { return nil }

func (*fixture) GetProjections() *projection.Tracker { return &projection.Tracker{} }

func runWithStream(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		node, err := transport.New(transport.Config{
			PrivateKey: identity.GeneratePrivateKey(), ClusterID: identity.NewClusterID(), Role: membership.RoleVoter, Network: simnet.New().Host("node"),
		})
		require.NoError(t, err)
		defer node.Close()
		f := &fixture{t: t, submissions: make(chan submission, 1000)}
		f.server = Register(node, f)
		defer f.server.Close()
		require.NoError(t, node.Start())
		f.stream, err = node.OpenStream(t.Context(), node.Self(), transport.StreamRequest)
		require.NoError(t, err)
		defer f.stream.Close()
		test(t, f)
	})
}

func (f *fixture) send(frameType uint8, callID uint64, body []byte) error {
	writer := protocol.MessageWriter{Stream: f.stream}
	return errors.Join(writer.Write(frameType, wire.AppendUint(nil, callID), body), f.stream.Flush())
}

func (f *fixture) submit(callID uint64, kind protocol.RequestKind) submission {
	require.NoError(f.t, f.send(protocol.FrameRequest, callID, protocol.AppendRequest(nil, &protocol.Request{Kind: kind})))
	return <-f.submissions
}

// receive returns the call ID and the error code, or 0, of the next reply.
func (f *fixture) receive() (uint64, protocol.Code) {
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxResponseMessageBytes}
	for {
		frameType, payload, err := f.stream.ReadFrame()
		require.NoError(f.t, err)
		message, err := assembler.Add(frameType, payload)
		require.NoError(f.t, err)
		if frameType != protocol.FrameResponse && frameType != protocol.FrameError {
			continue
		}
		callID, rest, err := protocol.SplitCallID(message)
		require.NoError(f.t, err)
		if frameType == protocol.FrameResponse {
			return callID, 0
		}
		refusal, err := protocol.DecodeError(rest)
		require.NoError(f.t, err)
		return callID, refusal.Code
	}
}

func (f *fixture) requireReply(expectedID uint64, expectedCode protocol.Code) {
	f.t.Helper()
	callID, code := f.receive()
	require.Equal(f.t, expectedID, callID)
	require.Equal(f.t, expectedCode, code)
}

func TestReaderPausesAtItsLimit(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		const requestBytes = 1 << 20
		request := protocol.AppendRequest(nil, &protocol.Request{Kind: protocol.KindCompact, Name: string(make([]byte, requestBytes))})
		go func() {
			for callID := uint64(1); f.send(protocol.FrameRequest, callID, request) == nil; callID++ {
			}
		}()
		synctest.Wait()
		require.Len(t, f.submissions, maxHeldBytes/requestBytes)
		(<-f.submissions).done(&protocol.Response{}, nil)
		synctest.Wait()
		require.Len(t, f.submissions, maxHeldBytes/requestBytes)
	})
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		kinds := []protocol.RequestKind{protocol.KindGetStatus, protocol.KindGetStatus, protocol.KindCompact, protocol.KindCompact}
		var submitted []submission
		for index, kind := range kinds {
			submitted = append(submitted, f.submit(uint64(index), kind))
		}
		large := &protocol.Response{Status: make([]byte, maxResponseBytes)}
		for index, response := range []*protocol.Response{large, large, large, {}} {
			submitted[index].done(response, nil)
		}
		for index, expected := range []protocol.Code{0, protocol.CodeOverloaded, protocol.CodeUnknownOutcome, 0} {
			f.requireReply(uint64(index), expected)
		}
	})
}

func TestMalformedRequestFailsAlone(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.send(protocol.FrameRequest, 1, []byte("garbage")))
		f.requireReply(1, protocol.CodeInvalidArgument)
		f.submit(2, protocol.KindCompact).done(nil, errors.New("an error with no code"))
		f.requireReply(2, protocol.CodeUnknownOutcome)
	})
}

func TestBlockedRequestsEndWithACancelOrTheStream(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		first, second := f.submit(1, protocol.KindLock), f.submit(2, protocol.KindLock)
		require.NoError(t, f.send(protocol.FrameCancel, 1, nil))
		<-first.ctx.Done()
		require.NoError(t, second.ctx.Err())
		require.NoError(t, f.send(0xff, 0, nil))
		<-second.ctx.Done()
	})
}

func TestHeartbeatsFlowOnlyWhileRequestsArePending(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		countFrames := func() (count int) {
			_ = f.stream.SetReadDeadline(time.Now().Add(10 * protocol.HeartbeatInterval))
			for ; ; count++ {
				if _, _, err := f.stream.ReadFrame(); err != nil {
					return count
				}
			}
		}
		require.NoError(t, f.stream.Flush())
		require.Equal(t, 1, countFrames())
		f.submit(1, protocol.KindLock)
		require.InDelta(t, 10, countFrames(), 1)
	})
}

func TestCloseSendsReadyResponses(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		f.submit(1, protocol.KindCompact).done(&protocol.Response{}, nil)
		f.server.Close()
		f.requireReply(1, 0)
		_, _, err := f.stream.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestCloseDoesNotWaitForAClientThatDoesNotRead(t *testing.T) {
	runWithStream(t, func(t *testing.T, f *fixture) {
		f.submit(1, protocol.KindGetStatus).done(&protocol.Response{Status: make([]byte, maxResponseBytes)}, nil)
		synctest.Wait()
		start := time.Now()
		f.server.Close()
		require.Less(t, time.Since(start), 2*flushTimeout)
	})
}
