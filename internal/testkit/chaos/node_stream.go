package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// ErrNoReply is the error of a request whose stream ended before the node answered.
var ErrNoReply = errors.New("the stream ended with no reply")

// NodeStream sends native requests to one node with no retry and no redirection,
// so the history holds that node's own answers, which the Go client would mask.
type NodeStream struct {
	Node *Node
	Host *netproxy.Host

	recorder   *history.Recorder
	transport  *transport.Transport
	stream     *transport.Stream
	readerDone chan struct{}
	writeMutex sync.Mutex

	mutex      sync.Mutex
	lastCallID uint64
	pending    map[uint64]func(*protocol.Response, error) // nil once the stream has ended
}

// OpenNodeStream connects to a node from a new host at the node's site.
func (r *Run) OpenNodeStream(n *Node) *NodeStream {
	config, host, err := r.Cluster.AddClientHost("stream-to-"+n.Name, n.Site)
	r.Must(err)
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	r.Must(err)
	s := &NodeStream{Node: n, Host: host, recorder: r.Recorder, readerDone: make(chan struct{}), pending: map[uint64]func(*protocol.Response, error){}}
	s.transport, err = transport.New(transport.Config{
		PrivateKey: privateKey, ClusterID: config.ClusterID, Role: membership.RoleClient,
		Network: transport.NewProxyNetwork(config.DialProxy),
		Seeds:   []transport.Seed{{Key: n.Key, Role: n.Role, Addresses: []string{n.Host.Address()}}},
	})
	r.Must(err)
	r.CloseAtEnd(func() { _ = s.transport.Close() })
	r.Must(s.transport.Start())
	r.WaitUntil("a request stream to "+n.Name+" opens", func(ctx context.Context) (err error) {
		if s.stream, err = s.transport.OpenStream(ctx, n.Key, transport.StreamRequest); err != nil {
			return err
		}
		if err = s.stream.Flush(); err == nil {
			_, _, err = s.stream.ReadFrame() // the node's first view
		}
		return err
	})
	go s.readReplies()
	r.HealAtEnd(s.Close)
	return s
}

// Close ends the stream. Requests with no answer get ErrNoReply.
func (s *NodeStream) Close() {
	_ = s.transport.Close()
	<-s.readerDone
}

// Submit sends request. done is called once and must not block.
func (s *NodeStream) Submit(request *protocol.Request, done func(*protocol.Response, error)) {
	s.mutex.Lock()
	if s.pending == nil {
		s.mutex.Unlock()
		done(nil, ErrNoReply)
		return
	}
	s.lastCallID++
	callID := s.lastCallID
	s.pending[callID] = done
	s.mutex.Unlock()

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// After a failed write the reader answers the call, once it has read what did arrive.
	writer := protocol.MessageWriter{Stream: s.stream}
	if writer.Write(protocol.FrameRequest, wire.AppendUint(nil, callID), protocol.AppendRequest(nil, request)) == nil {
		_ = s.stream.Flush()
	}
}

// SubmitRecorded sends a put or a linearizable read and records it. done must not block.
func (s *NodeStream) SubmitRecorded(request history.Request, done func(history.Result)) {
	operation := protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.KeyRange{Key: []byte(request.Key)}}
	if request.Kind == history.Put {
		operation.Kind, operation.Value = protocol.OperationPut, NewValue(request.WriteID)
	}
	request.Node = s.Node.Name
	finish := s.recorder.Begin(request)
	s.Submit(&protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{operation}}}, func(response *protocol.Response, err error) {
		result := history.Result{Outcome: history.NotApplied, Err: err}
		switch {
		case err == nil:
			result.Outcome, result.LogIndex = history.Acknowledged, response.LogIndex
			if found := response.Txn.Results[0].KeyValues; len(found) > 0 {
				result.Observed = ParseVersion(found[0].Value, found[0].ModIndex, found[0].Version)
			}
		case errors.Is(err, ErrNoReply) || protocol.GetCode(err) == protocol.CodeUnknownOutcome:
			result.Outcome = history.Unknown
		}
		finish(result)
		done(result)
	})
}

func (s *NodeStream) readReplies() {
	defer close(s.readerDone)
	assembler := protocol.MessageAssembler{MaxBytes: protocol.MaxResponseMessageBytes}
	var err error
	for err == nil {
		err = s.readReply(&assembler)
	}
	_ = s.stream.Close()
	s.mutex.Lock()
	unanswered := s.pending
	s.pending = nil
	s.mutex.Unlock()
	err = fmt.Errorf("%w: %w", ErrNoReply, err)
	for _, done := range unanswered {
		done(nil, err)
	}
}

func (s *NodeStream) readReply(assembler *protocol.MessageAssembler) error {
	frameType, payload, err := s.stream.ReadFrame()
	if err == nil {
		payload, err = assembler.Add(frameType, payload)
	}
	if err != nil || frameType != protocol.FrameResponse && frameType != protocol.FrameError {
		return err
	}
	callID, message, err := protocol.SplitCallID(payload)
	if err != nil {
		return err
	}
	var response *protocol.Response
	var refusal error
	if frameType == protocol.FrameError {
		refusal, err = protocol.DecodeError(message)
	} else {
		response, err = protocol.DecodeResponse(message)
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	done := s.pending[callID]
	delete(s.pending, callID)
	s.mutex.Unlock()
	if done == nil {
		return fmt.Errorf("%s answered call %d, which is not pending", s.Node.Name, callID)
	}
	done(response, refusal)
	return nil
}
