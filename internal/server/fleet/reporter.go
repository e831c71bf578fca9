package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// A node reports once per reportInterval, and within forwardInterval of
	// its recovery or of a report from a child.
	reportInterval  = 2 * time.Second
	forwardInterval = 250 * time.Millisecond
	// An idle leaf reports a change, and otherwise once in pollsPerReport polls.
	pollsPerReport = 120
)

// reporter pushes a node's own report, and those of its subtree, to its upstream.
type reporter struct {
	*Server
	// The upstream process that has acknowledged the table through acknowledgedSequence.
	upstreamBootID       identity.BootID
	acknowledgedSequence uint64
}

func (r *reporter) run(ctx context.Context) {
	ticker := time.NewTicker(forwardInterval)
	defer ticker.Stop()
	var sent Report
	var dueTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		ticker.Reset(forwardInterval)
		own, now := r.config.GetReport(), time.Now()
		hasChanged := own.Upstream != sent.Upstream || own.ComputeHealth() != sent.ComputeHealth() ||
			own.PollInterval != sent.PollInterval ||
			own.PollInterval > 0 && (own.Note != sent.Note || own.SubscriptionCount != sent.SubscriptionCount)
		if own.Upstream.IsZero() || !hasChanged && now.Before(dueTime) && r.table.getSequence() == r.acknowledgedSequence {
			if own.PollInterval > 0 {
				ticker.Reset(reportInterval)
			}
			continue
		}
		if err := r.pushReports(ctx, own.Upstream); err != nil {
			r.config.Logger.Debug("cannot send the status report", "upstream", own.Upstream.ShortString(), "error", err)
			continue
		}
		sent, dueTime = own, now.Add(max(reportInterval, pollsPerReport*own.PollInterval)-forwardInterval/2)
		if r.table.getSequence() == 0 && own.ComputeHealth() == HealthOK { // an idle leaf should rarely wake up
			ticker.Reset(reportInterval)
		}
	}
}

// ReportFailure tells the node's upstream, or from a voter the other voters, that its storage
// has failed, because nobody can ask a node that has closed its transport. It takes at
// most forwardInterval, and works after Close.
func (s *Server) ReportFailure(last Report, cause error) {
	t := s.config.Transport
	receivers := []identity.Key{last.Upstream}
	if s.config.GetVoterReport != nil {
		receivers = nil
		for _, voter := range t.Members().FilterByRole(membership.RoleVoter) {
			receivers = append(receivers, voter.Key)
		}
	}
	last.IsReady, last.HasFailed, last.Note = false, true, "storage failed: "+cause.Error()
	ctx, cancel := context.WithTimeout(context.Background(), forwardInterval)
	defer cancel()
	var pushes sync.WaitGroup
	for _, key := range receivers {
		if peer, _ := t.GetPeer(key); !peer.IsResponsive {
			continue
		}
		pushes.Go(func() {
			if stream, err := t.OpenStream(ctx, key, transport.StreamFleet); err == nil {
				request := appendReports(nil, stream.Version(), []Report{last})
				_ = sendRequest(ctx, stream, messagePush, request, func(*wire.Decoder) {}) // the node's log has the cause too
			}
		})
	}
	pushes.Wait()
}

// pushReports sends what upstream lacks. A new or restarted upstream gets the whole
// table, so the last contact of an offline node outlives the voter that held it.
func (r *reporter) pushReports(ctx context.Context, upstream identity.Key) error {
	dialCtx, cancel := context.WithTimeout(ctx, forwardInterval) // the feed does the dialing
	defer cancel()
	stream, err := r.config.Transport.OpenStream(dialCtx, upstream, transport.StreamFleet)
	if err != nil {
		return err
	}
	if bootID := stream.PeerBootID(); bootID != r.upstreamBootID {
		r.upstreamBootID, r.acknowledgedSequence = bootID, 0
	}
	sequence := r.table.getSequence()
	reports := r.table.appendSince([]Report{r.config.GetReport()}, r.acknowledgedSequence)
	request := appendReports(nil, stream.Version(), reports)
	if err := sendRequest(ctx, stream, messagePush, request, func(*wire.Decoder) {}); err != nil {
		return err
	}
	r.acknowledgedSequence = sequence
	return nil
}
