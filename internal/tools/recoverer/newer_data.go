package recoverer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// maxLeafQueries bounds the concurrent dials to leaves, most of which pass a relay.
const maxLeafQueries = 256

// queryLeaves asks as many leaves as queryTimeout allows. The View has no term, and no report of a leaf without an
// upstream, as after a reboot of the voters. So it settles only the leaves that are at or below a committed index.
func (s *Survey) queryLeaves(ctx context.Context, t *transport.Transport) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var appliedLogIndex uint64
	for _, report := range s.Reports {
		if report.Role.IsFullReplica() {
			appliedLogIndex = max(appliedLogIndex, report.AppliedLogIndex)
		}
	}
	viewedLogIndexes := s.getCurrentLogIndexes()
	leaves := t.Members().FilterByRole(membership.RoleLeaf)
	slices.SortStableFunc(leaves, func(a, b *membership.Member) int {
		return cmp.Compare(viewedLogIndexes[b.Key], viewedLogIndexes[a.Key])
	})
	s.LeafReports = map[identity.Key]*recovery.Report{}
	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(maxLeafQueries)
	for _, leaf := range leaves {
		if logIndex, isViewed := viewedLogIndexes[leaf.Key]; isViewed && logIndex <= appliedLogIndex || ctx.Err() != nil {
			continue
		}
		queries.Go(func() error {
			if report, err := recovery.QueryReport(ctx, t, leaf.Key, recovery.Query{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				s.LeafReports[leaf.Key] = report
			}
			return nil
		})
	}
	_ = queries.Wait() // a silent leaf is no error
}

// getCurrentLogIndexes returns the log index of each readable node of the View that is online.
func (s *Survey) getCurrentLogIndexes() map[identity.Key]uint64 {
	logIndexes := map[identity.Key]uint64{}
	for _, node := range cmp.Or(s.View, &fleet.View{}).Nodes {
		if node.Health != fleet.HealthOffline && node.LogIndex > 0 {
			logIndexes[node.Key] = node.LogIndex
		}
	}
	return logIndexes
}

// checkNoNewerData finds the nodes with writes that the backup or the source lacks. Above CommittedLogIndex a log index
// does not identify a write, because a later leader may have replaced the source's last entries.
func (p *proposer) checkNoNewerData() error {
	if p.HasEveryParentWrite() {
		return nil
	}
	logIndexes := map[string]uint64{}
	for _, node := range cmp.Or(p.survey.View, &fleet.View{}).Nodes {
		// The last report of a lost node is often just ahead of the commit index that the survivors know.
		if node.Role == membership.RoleLeaf && node.Health != fleet.HealthOffline || node.LogIndex > p.OldLogIndex {
			logIndexes[node.Name] = node.LogIndex
		}
	}
	for key, logIndex := range p.survey.OutdatedLogIndexes {
		logIndexes[p.survey.getName(key)] = logIndex
	}
	reports := maps.Clone(p.survey.Reports)
	maps.Copy(reports, p.survey.LeafReports)
	var hint string
	for key, report := range reports {
		name := p.survey.getName(key)
		delete(logIndexes, name)
		if report.Role == membership.RoleRelay || report.LogEnd.Compare(p.base) <= 0 {
			continue // an older log may end with entries that never committed
		}
		// A log also grows by entries without a write.
		if report.LogEnd.Term > p.base.Term || report.LogIndex > p.OldLogIndex {
			logIndexes[name] = report.LogIndex
			if report.Role.IsFullReplica() && p.options.Backup == nil {
				hint = "To continue the log of a node that the member list omits, choose a list that has it with --members-from. "
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(logIndexes)) {
		if logIndexes[name] > p.CommittedLogIndex {
			p.NewerNodes = append(p.NewerNodes, fmt.Sprintf("%s (log index %d)", name, logIndexes[name]))
		}
	}
	if len(p.NewerNodes) == 0 || p.options.IgnoresNewerData {
		return nil
	}
	return fmt.Errorf("%s ends at log index %d, of which %d is known to be committed, and these nodes have newer data: "+
		"%s. %sPass --ignore-other-survivors to continue without it; each keeps its replica in a directory of its own",
		cmp.Or(p.Source, "the backup"), p.OldLogIndex, p.CommittedLogIndex, FormatNames(p.NewerNodes), hint)
}

// listSilentLeaves returns the leaves whose position is unknown.
func (p *proposer) listSilentLeaves() []string {
	names, viewedLogIndexes := []string{}, p.survey.getCurrentLogIndexes()
	for _, leaf := range p.members.FilterByRole(membership.RoleLeaf) {
		if !p.HasEveryParentWrite() && viewedLogIndexes[leaf.Key] == 0 && p.survey.LeafReports[leaf.Key] == nil {
			names = append(names, leaf.Name)
		}
	}
	return names
}
