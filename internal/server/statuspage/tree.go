package statuspage

import (
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// branch is a voter or a follower with the nodes that it feeds.
type branch struct {
	*fleet.Node
	Leaves   []*fleet.Node
	Children []*branch
}

// buildTree returns the voters, and then the followers that are below none. Reports
// have different ages, so the upstreams of offline or moving followers can form a cycle.
func buildTree(nodes []*fleet.Node) []*branch {
	byUpstream := map[string][]*fleet.Node{}
	for _, n := range nodes {
		byUpstream[n.Upstream] = append(byUpstream[n.Upstream], n)
	}
	isVisited := map[*fleet.Node]bool{}
	var buildBranch func(*fleet.Node) *branch
	buildBranch = func(parent *fleet.Node) *branch {
		isVisited[parent] = true
		b := &branch{Node: parent}
		for _, child := range byUpstream[parent.Name] {
			if child.Role == membership.RoleLeaf {
				b.Leaves = append(b.Leaves, child)
			} else if child.Role == membership.RoleFollower && !isVisited[child] {
				b.Children = append(b.Children, buildBranch(child))
			}
		}
		return b
	}
	var roots []*branch
	for _, n := range nodes { // the voters come first
		if n.Role.IsFullReplica() && !isVisited[n] {
			roots = append(roots, buildBranch(n))
		}
	}
	return roots
}
