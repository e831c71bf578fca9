package service

import (
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/store"
)

// reportQuotas reports the limits that a leader enforces. Every voter does, so the figures survive a leader change.
func (p *proposer) reportQuotas() {
	config := p.config
	kv.ReportQuotas(config.Limits, config.Store, config.MaxNamedRequests, &p.quotaRefusals)
	kv.ReportSessionOutcomes(config.Limits, &p.quotaRefusals, func() bool { return config.Consensus.GetStatus().IsLeader })
	config.Limits.Add("disk_bytes", func() share.Usage {
		usage := getDiskUsage(config.Store)
		usage.RefusalCount = p.quotaRefusals.GetGrowthCount()
		return usage
	})
	config.Limits.Add("key_index_bytes", func() share.Usage {
		statistics := config.Store.GetStatistics()
		return share.Usage{
			Limit: share.Limit{Name: "key_index_bytes", Capacity: statistics.MaxIndexSlotBytes},
			Used:  statistics.IndexSlotBytes, RefusalCount: p.quotaRefusals.GetFullIndexCount(),
		}
	})
}

// getDiskUsage counts only the live data while there is room, because the log yields its space.
func getDiskUsage(local *store.Store) share.Usage {
	space := local.GetDiskSpace()
	usage := share.Usage{Limit: share.Limit{Name: "disk_bytes", Capacity: max(space.CapacityBytes-space.WorkingBytes, 1)}}
	usage.Used = usage.Capacity
	if space.GetHeadroomBytes() > 0 {
		usage.Used = min(local.EstimateSnapshotBytes(0, local.Filter()), usage.Capacity-space.GetHeadroomBytes())
	}
	return usage
}
