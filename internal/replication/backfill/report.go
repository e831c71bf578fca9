package backfill

import (
	"context"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/retention"
)

// QueryReport asks voter about its log. The voter first waits up to applyTimeout to apply minRaftIndex.
func QueryReport(
	ctx context.Context, t *transport.Transport, voter identity.Key, minRaftIndex uint64,
) (retention.Report, error) {
	started, err := startCall(ctx, t, voter, messageReport, wire.AppendUint(nil, minRaftIndex))
	if err != nil {
		return retention.Report{}, err
	}
	defer started.close()
	if started.version < version.V3 {
		return queryRangesForReport(ctx, t, voter, minRaftIndex)
	}
	return readReply(started, messageReport, retention.ReadReport)
}

// queryRangesForReport derives the report of a voter of protocol version 2, which knows no messageReport.
func queryRangesForReport(
	ctx context.Context, t *transport.Transport, voter identity.Key, minRaftIndex uint64,
) (retention.Report, error) {
	reply := querySourceRanges(ctx, t, voter, rangeQuery{span: span{throughIndex: minRaftIndex}})
	report := retention.Report{AppliedIndex: minRaftIndex, IsComplete: reply.isComplete}
	report.OldestIndex = minRaftIndex
	if len(reply.pieces) > 0 {
		report.OldestIndex = reply.pieces[0].afterIndex
	}
	return report, reply.err
}
