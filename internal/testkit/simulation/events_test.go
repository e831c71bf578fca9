package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/chaos"
)

// getRetentionBytes returns the retention limit of a member. With KeepsWholeLog no voter compacts, so no event may
// be missing. follower-1 still does, which makes its children take snapshots and copy the rest from voters.
func (s settings) getRetentionBytes(name string) int64 {
	const wholeLogBytes = 256 << 20
	if s.KeepsWholeLog && name != "follower-1" {
		return wholeLogBytes
	}
	return s.RetentionBytes
}

// appendEvent appends within the leaf's prefix or outside it.
func (w *workload) appendEvent(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.ctx, drawTimeout(random))
	defer cancel()
	sender, prefix := drawItem(random, w.clients...), drawItem(random, leafPrefix, leafPrefix, optionalPrefix)
	if chaos.AppendRecorded(ctx, sender.Client, &w.appends, prefix, w.lastWriteID.Add(1)) == nil {
		w.counters.add("appended events", 1)
	}
}

// verifyEvents requires every replica to have the appended events, as far as retention allows.
func (c *cluster) verifyEvents() bool {
	var throughIndex uint64
	if !c.waitUntil("log index", recoveryLimit, func(ctx context.Context) (err error) {
		throughIndex, err = c.admin.GetLogIndex(ctx)
		return err
	}) {
		return false
	}
	var sources []chaos.EventSource
	for _, m := range c.listReplicas() {
		// Damage may be found, and the disk replaced, in any later episode.
		if m.hasNewLog.Swap(false) || m.isDamaged.Load() {
			m.joinIndex = throughIndex
		}
		source := c.openEventSource(m)
		defer source.Client.Close()
		sources = append(sources, source)
	}
	return c.waitUntil("replica with all events", progressTimeout, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		eventCount, violations, err := chaos.VerifyEvents(ctx, &c.appends, sources, throughIndex)
		c.reportViolations(violations)
		c.counters.add("events read from replicas", eventCount)
		return err
	})
}

func (c *cluster) openEventSource(m *machine) chaos.EventSource {
	reader := c.openSeededClient(c.listMachines(membership.RoleVoter, membership.RoleRelay), m)
	config, _ := m.editConfig(func(*node.Config) {})
	source := chaos.EventSource{
		Member: m.member, Client: reader.Client, Prefix: recordedPrefix,
		RetentionBytes: config.RetentionBytes, JoinIndex: m.joinIndex, ChecksFloor: true,
	}
	if m.member.Role == membership.RoleLeaf {
		source.Prefix = leafPrefix
	}
	return source
}
