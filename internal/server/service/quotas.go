package service

import (
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/state/kv"
)

// reportQuotas reports the limits that a leader enforces. Every voter does, so the figures survive a leader change.
func (p *proposer) reportQuotas() {
	config := p.config
	kv.ReportQuotas(config.Limits, config.Store, config.MaxNamedRequests, &p.quotaRefusals)
	kv.ReportSessionOutcomes(config.Limits, &p.quotaRefusals, func() bool { return config.Consensus.GetStatus().IsLeader })
	config.Limits.Add("disk_bytes", func() share.Usage {
		usedBytes, capacityBytes := config.Store.GetDiskUsage()
		return share.Usage{
			Limit: share.Limit{Name: "disk_bytes", Capacity: capacityBytes},
			Used:  usedBytes, RefusalCount: p.quotaRefusals.GetGrowthCount(),
		}
	})
	config.Limits.Add("key_index_bytes", func() share.Usage {
		statistics := config.Store.GetStatistics()
		return share.Usage{
			Limit: share.Limit{Name: "key_index_bytes", Capacity: statistics.MaxIndexSlotBytes},
			Used:  statistics.IndexSlotBytes, RefusalCount: p.quotaRefusals.GetFullIndexCount(),
		}
	})
}
