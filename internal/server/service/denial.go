package service

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// A caller takes CodePermissionDenied as final, but a node's member list may lack an acknowledged change.
// So a node denies only once a quorum has confirmed that it is current, and is otherwise unavailable.
// Nothing is served meanwhile, so a revocation takes effect at once.

// denialTimeout is below the silence that the client of a watch takes for a failed node.
const denialTimeout = 2 * time.Second

func isDenial(err error) bool { return protocol.GetCode(err) == protocol.CodePermissionDenied }

// needsCurrentMembers reports whether refusal, the error of authorize for request, may be due to a lag.
// CodeNotHeld describes this node's own state, which is all that a local read asks for.
func needsCurrentMembers(request *protocol.Request, refusal error) bool {
	return isDenial(refusal) || protocol.GetCode(refusal) == protocol.CodeNotHeld && !request.Read.Local
}

// confirmMembers waits until the member list has every change that was acknowledged before refusal.
func (s *Service) confirmMembers(ctx context.Context, refusal error, maxWait time.Duration) error {
	if err := s.waitUntilCurrent(ctx, protocol.ReadOptions{MaxWait: maxWait}); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "%v; its member list, which may be outdated, says: %v", err, refusal)
	}
	return nil
}

// resubmitWhenCurrent submits request again once the member list is confirmed. Its next refusal is final.
func (s *Service) resubmitWhenCurrent(
	ctx context.Context, caller Caller, request *protocol.Request, refusal error, done func(*protocol.Response, error),
) {
	maxWait := denialTimeout
	if !request.Read.Local && !request.IsWrite() {
		maxWait = request.Read.MaxWait // the MaxWait of a local read is too short for a distant quorum
	}
	resubmit := func(_ *protocol.Response, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.submitValid(ctx, caller, request, true, done)
	}
	s.startBlocking(ctx, caller, s.limits.waitingReads, resubmit, func(ctx context.Context) (*protocol.Response, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if caller.Forward && request.IsWrite() {
			s.cancelIfLeaderIsUnreachable(ctx, cancel)
		}
		return nil, s.confirmMembers(ctx, refusal, maxWait)
	})
}

// cancelIfLeaderIsUnreachable calls cancel when the forwarder would refuse a write as unavailable. In a minority
// that is within a second, while a shorter denialTimeout would fail the callers of a distant quorum too.
func (s *Service) cancelIfLeaderIsUnreachable(ctx context.Context, cancel context.CancelFunc) {
	client, isRemote := s.forwarder.(*rpc.Client)
	if !isRemote {
		return
	}
	emptyRead := &protocol.Request{Kind: protocol.KindTxn, Txn: &protocol.Txn{}}
	client.OnLeader().Submit(ctx, emptyRead, func(_ *protocol.Response, err error) {
		if protocol.GetCode(err) == protocol.CodeUnavailable {
			cancel()
		}
	})
}

// recheckWatchDenial returns the verdict of a current member list on a watch that has got denial.
func (s *Service) recheckWatchDenial(
	ctx context.Context, caller Caller, request *protocol.WatchRequest, denial error,
) error {
	if err := s.confirmMembers(ctx, denial, denialTimeout); err != nil {
		return err
	}
	return s.authorizeWatch(caller, request)
}
