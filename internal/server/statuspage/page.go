package statuspage

import (
	"maps"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// maxProblemRows keeps the rest of the page on the screen while many leaves are offline.
const maxProblemRows = 6

// The page shows at most maxMatchRows nodes in its table, and maxMarks in each group of marks, so that it does not
// grow with a fleet of thousands.
const (
	maxMatchRows = 1000
	maxMarks     = 400
)

// markGroup is the data of the template "marks".
type markGroup struct {
	Nodes        []*fleet.Node
	OmittedCount int
}

// limitMarks keeps the order of a small group, and takes the most urgent nodes of a large one.
func limitMarks(nodes []*fleet.Node) markGroup {
	if len(nodes) <= maxMarks {
		return markGroup{Nodes: nodes}
	}
	byUrgency := slices.SortedStableFunc(slices.Values(nodes), func(a, b *fleet.Node) int {
		return slices.Index(fleet.Healths, a.Health) - slices.Index(fleet.Healths, b.Health)
	})
	return markGroup{Nodes: byUrgency[:maxMarks], OmittedCount: len(nodes) - maxMarks}
}

// page is the data of page.html.
type page struct {
	// Err says why there is no view; the other fields are then unset.
	Err error
	*fleet.View
	SelfName string
	Healths  []fleet.Health
	Roles    []fleet.RoleSummary

	LatestWrites            *fleet.WriteSample
	RateChart, LatencyChart chart

	Problems     []*fleet.Node // the most urgent
	ProblemCount int
	Sites        []site
	Tree         []*branch

	Filter  string
	Matches []*fleet.Node
}

// HasOutage reports whether the node may see the cluster, and finds no leader.
func (p *page) HasOutage() bool { return p.View != nil && !p.IsRestricted && p.Leader == "" }

// getRatioHealth selects the color of the healthy share of a role.
func getRatioHealth(summary fleet.RoleSummary) fleet.Health {
	switch healthyCount := summary.ByHealth[fleet.HealthOK]; {
	case healthyCount == summary.NodeCount:
		return fleet.HealthOK
	case 2*healthyCount > summary.NodeCount:
		return fleet.HealthLagging
	default:
		return fleet.HealthOffline
	}
}

// ListRows returns the first of Matches.
func (p *page) ListRows() []*fleet.Node { return p.Matches[:min(len(p.Matches), maxMatchRows)] }

type site struct {
	Name string
	// Core has the voters, relays and feed servers, which are shown by name.
	Core, Followers, Leaves []*fleet.Node
	Roles                   []fleet.RoleSummary
}

func newPage(view *fleet.View, self identity.Key, filter string) *page {
	problems := view.ListProblems()
	rowCount := min(len(problems), maxProblemRows)
	for rowCount < len(problems) && problems[rowCount].Role == membership.RoleVoter {
		rowCount++ // the voters come first, and none is left out
	}
	p := &page{
		View: view, SelfName: self.ShortString(), Healths: fleet.Healths, Roles: fleet.SummarizeRoles(view.Nodes),
		Problems: problems[:rowCount], ProblemCount: len(problems),
		Sites: groupBySite(view.Nodes), Tree: buildTree(view.Nodes), Filter: filter, Matches: filterNodes(view.Nodes, filter),
	}
	if index := slices.IndexFunc(view.Nodes, func(n *fleet.Node) bool { return n.Key == self }); index >= 0 {
		p.SelfName = view.Nodes[index].Name
	}
	if count := len(view.Writes); count > 0 {
		p.LatestWrites, p.RateChart, p.LatencyChart = &view.Writes[count-1], newRateChart(view.Writes), newLatencyChart(view.Writes)
	}
	return p
}

func groupBySite(nodes []*fleet.Node) []site {
	bySite := map[string][]*fleet.Node{}
	for _, n := range nodes {
		bySite[n.Site] = append(bySite[n.Site], n)
	}
	var sites []site
	for _, name := range slices.Sorted(maps.Keys(bySite)) {
		s := site{Name: name, Roles: fleet.SummarizeRoles(bySite[name])}
		for _, n := range bySite[name] {
			switch {
			case n.Role == membership.RoleFollower && n.FeedLoad == nil:
				s.Followers = append(s.Followers, n)
			case n.Role == membership.RoleLeaf:
				s.Leaves = append(s.Leaves, n)
			default:
				s.Core = append(s.Core, n)
			}
		}
		sites = append(sites, s)
	}
	return sites
}

// filterNodes returns the nodes that match every word of filter. A word that equals a
// field of some node must equal one, so that "leaf-1" does not select leaf-10 and "A" means the site.
func filterNodes(nodes []*fleet.Node, filter string) []*fleet.Node {
	matches := slices.Clone(nodes)
	for word := range strings.FieldsSeq(strings.ToLower(filter)) {
		if slices.ContainsFunc(nodes, func(n *fleet.Node) bool { return strings.Contains(getSearchText(n), " "+word+" ") }) {
			word = " " + word + " "
		}
		matches = slices.DeleteFunc(matches, func(n *fleet.Node) bool { return !strings.Contains(getSearchText(n), word) })
	}
	return matches
}

func getSearchText(n *fleet.Node) string {
	fields := []string{
		n.Name, n.Key.ShortString(), n.FormatRole(), n.Site, string(n.Health), n.Upstream, n.Path, n.Relay, n.Version,
	}
	if n.RaftState != membership.RoleFollower.String() { // "follower" selects the role
		fields = append(fields, n.FormatState())
	}
	if n.Health != fleet.HealthOK {
		fields = append(fields, "problems")
	}
	return " " + strings.ToLower(strings.Join(fields, " ")) + " "
}
