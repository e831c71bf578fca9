package recoverer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/recovery"
)

// connectivity has the Report.IsReachable of each node that was asked.
type connectivity map[identity.Key]map[identity.Key]bool

// hasFailed reports whether from has tried every route to the node to, without success.
func (c connectivity) hasFailed(from, to identity.Key) bool {
	isReachable, isKnown := c[from][to]
	return isKnown && !isReachable
}

// isCut needs a failure in both directions, because a connection serves both ends.
func (c connectivity) isCut(first, second identity.Key) bool {
	return c.hasFailed(first, second) && c.hasFailed(second, first)
}

// queryConnectivity asks each of nodes that is in survey to connect to the others.
func queryConnectivity(
	ctx context.Context, t *transport.Transport, nodes []*membership.Member, survey *Survey,
) connectivity {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	result := connectivity{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, asked := range nodes {
		var query recovery.Query
		for _, peer := range nodes {
			if peer != asked {
				query.Peers = append(query.Peers, recovery.Peer{Key: peer.Key, Addresses: peer.Addresses})
			}
		}
		if survey.Reports[asked.Key] == nil || len(query.Peers) == 0 {
			continue
		}
		queries.Go(func() {
			// Without a reply the paths of this node are unknown, which proves no cut.
			if report, err := recovery.QueryReport(ctx, t, asked.Key, query); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				result[asked.Key] = report.IsReachable
			}
		})
	}
	queries.Wait()
	return result
}

// listRecoveringVoters returns the voters that have answered, unless a leader or a retirement rules out a declaration.
func (s *Survey) listRecoveringVoters() (voters []*membership.Member) {
	if !s.mayDeclare() {
		return nil
	}
	for _, voter := range s.listQuorumVoters() {
		if s.Reports[voter.Key] != nil {
			voters = append(voters, &voter)
		}
	}
	return voters
}

// CheckConnected fails if the nodes that the successor's first start needs cannot reach each other,
// or if a new voter, which only they can ask, lacks space.
func (p *Proposal) CheckConnected(ctx context.Context, config transport.Config) error {
	t, err := startTransport(config, p.survey.Chain)
	if err != nil {
		return err
	}
	defer t.Close()
	t.SetMembers(p.members)
	nodes := p.members.FilterByRole(membership.RoleVoter)
	for _, key := range p.listSuppliers() {
		if supplier := p.members.FindByKey(key); !slices.Contains(nodes, supplier) {
			nodes = append(nodes, supplier)
		}
	}
	paths := queryConnectivity(ctx, t, nodes, p.survey)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := p.checkPaths(nodes, paths); err != nil {
		return err
	}
	return p.checkNewVoterSpace(ctx, t, config.ClusterID)
}

// listSuppliers returns the source, and then the history holders.
func (p *Proposal) listSuppliers() []identity.Key {
	return slices.Concat([]identity.Key{p.sourceKey}, p.plan.HistoryHolders)
}

// checkPaths needs one voter that reaches all others, for the first election, and one that reaches all suppliers.
// The other voters can copy from that one. A source that is a voter serves nobody before it has copied the history.
func (p *Proposal) checkPaths(nodes []*membership.Member, paths connectivity) error {
	isCut := func(first, second identity.Key) bool {
		// A new voter answers no query yet, so it must be reachable at its addresses.
		return paths.isCut(first, second) ||
			slices.Contains(p.newVoters, second) && paths.hasFailed(first, second) ||
			slices.Contains(p.newVoters, first) && paths.hasFailed(second, first)
	}
	canAnyReachAll := func(origins, targets []identity.Key) bool {
		return slices.ContainsFunc(origins, func(origin identity.Key) bool {
			return !slices.ContainsFunc(targets, func(target identity.Key) bool { return isCut(origin, target) })
		})
	}
	voters := p.plan.ListKeys(membership.RoleVoter)
	firstCopiers := voters
	if voters.Contains(p.sourceKey) {
		firstCopiers = []identity.Key{p.sourceKey}
	}
	if canAnyReachAll(voters, voters) && canAnyReachAll(firstCopiers, p.listSuppliers()) {
		return nil
	}
	var cuts []string
	for index, first := range nodes {
		for _, second := range nodes[index+1:] {
			if isCut(first.Key, second.Key) {
				cuts = append(cuts, first.Name+" and "+second.Name)
			}
		}
	}
	return fmt.Errorf("the successor could not start, because these nodes cannot reach each other: %s. "+
		"Repair the paths, or stop the node that is cut off", strings.Join(cuts, "; "))
}
