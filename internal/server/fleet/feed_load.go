package fleet

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/format/membership"
)

// FeedLoad counts the children of an upstream that are not offline, by their own reports.
type FeedLoad struct {
	FollowerCount uint64 `json:"followers"`
	LeafCount     uint64 `json:"leaves"`
}

func (l *FeedLoad) addChild(role membership.Role) {
	switch role {
	case membership.RoleFollower:
		l.FollowerCount++
	case membership.RoleLeaf:
		l.LeafCount++
	}
}

func (l FeedLoad) String() string {
	return fmt.Sprintf("followers %s, leaves %s", units.FormatCount(l.FollowerCount), units.FormatCount(l.LeafCount))
}

// addFeedLoads sets FallbackLoad, and the FeedLoad of each feed server. A restricted view has too few nodes for them.
func (v *View) addFeedLoads(members *membership.List) {
	if len(members.FeedServers()) == 0 || v.IsRestricted {
		return
	}
	loads := map[string]*FeedLoad{}
	for _, n := range v.Nodes {
		if n.Role == membership.RoleVoter {
			loads[n.Name] = &v.FallbackLoad
		} else if members.FindByKey(n.Key).FeedServer {
			n.FeedLoad = &FeedLoad{}
			loads[n.Name] = n.FeedLoad
		}
	}
	for _, n := range v.Nodes {
		if load := loads[n.Upstream]; load != nil && n.Health != HealthOffline && n.FeedLoad == nil {
			load.addChild(n.Role)
		}
	}
}

// ListFeedLoads returns a label and a text for each feed server, and for the voters if they feed a part of the fleet.
func (v *View) ListFeedLoads() (rows [][]string) {
	for _, n := range v.Nodes {
		if n.FeedLoad != nil {
			rows = append(rows, []string{n.Name, fmt.Sprintf("%s; feeds %s", n.FormatState(), n.FeedLoad)})
		}
	}
	if v.FallbackLoad != (FeedLoad{}) {
		rows = append(rows, []string{"fallback", fmt.Sprintf("the voters feed %s", v.FallbackLoad)})
	}
	return rows
}
