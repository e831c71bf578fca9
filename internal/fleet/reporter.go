package fleet

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/transport"
	"github.com/delvane/peerlog/internal/wire"
)

const (
	// A node reports once per reportInterval, and within forwardInterval of
	// its recovery or of a report from a child.
	reportInterval  = 2 * time.Second
	forwardInterval = 250 * time.Millisecond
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
		hasChanged := own.Upstream != sent.Upstream || own.ComputeHealth() != sent.ComputeHealth()
		if own.Upstream.IsZero() || !hasChanged && now.Before(dueTime) && r.table.getSequence() == r.acknowledgedSequence {
			continue
		}
		if err := r.pushReports(ctx, own.Upstream); err != nil {
			r.config.Logger.Debug("cannot send the status report", "upstream", own.Upstream.ShortString(), "error", err)
			continue
		}
		sent, dueTime = own, now.Add(reportInterval-forwardInterval/2)
		if r.table.getSequence() == 0 && own.ComputeHealth() == HealthOK { // an idle leaf should rarely wake up
			ticker.Reset(reportInterval)
		}
	}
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
	if err := sendRequest(ctx, stream, messagePush, appendReports(nil, reports), func(*wire.Decoder) {}); err != nil {
		return err
	}
	r.acknowledgedSequence = sequence
	return nil
}
