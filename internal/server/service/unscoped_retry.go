package service

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// submitNamed forwards request, which has a name. Below cluster version 3 a leaf must not let the leader execute an
// unscoped name, but the retry of a write that the leaf has forwarded before its upgrade must get its first outcome.
// So the leaf first asks whether the name has one.
func (s *Service) submitNamed(ctx context.Context, request *protocol.Request, done func(*protocol.Response, error)) {
	s.forwarder.Submit(ctx, request, func(response *protocol.Response, refusal error) {
		if !rpc.IsMissingScope(refusal) {
			done(response, refusal)
			return
		}
		unscopedCtx := rpc.WithUnscopedName(ctx)
		go s.forwarder.Submit(unscopedCtx, s.newNameProbe(request), func(_ *protocol.Response, err error) {
			switch code := protocol.GetCode(err); {
			case code == protocol.CodeRequestIDConflict:
				go s.forwarder.Submit(unscopedCtx, request, done)
			case code.IsRetryable() || code == protocol.CodeRequestIDExpired:
				done(nil, err)
			default:
				done(nil, refusal)
			}
		})
	})
}

// newNameProbe returns a write that gets a conflict if the name of request has an outcome. Otherwise it fails for its
// lease, whose random ID is unused, and a conditional write that fails leaves its name unused.
func (s *Service) newNameProbe(request *protocol.Request) *protocol.Request {
	var prefix string
	if self := s.Members().FindByKey(s.config.Self); self != nil && len(self.Write) > 0 {
		prefix = self.Write[0]
	}
	put := protocol.Operation{
		Kind: protocol.OperationPut, KeyRange: protocol.KeyRange{Key: []byte(prefix + "peerlog-probe")},
		Lease: rand.Int64N(math.MaxInt64) + 1,
	}
	return &protocol.Request{
		Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{put}}, IsConditional: true,
		ID: protocol.RequestID{Name: request.ID.Name}, Origin: request.Origin,
	}
}
