package node

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/format/membership"
)

// listWarnings returns a line for each setting that has no effect with members, which may be nil.
// Such a setting is no error, because a later member list may fit it.
func (c *Config) listWarnings(members *membership.List) (warnings []string) {
	if members == nil {
		return nil
	}
	switch upstream := members.FindByName(c.Upstream); {
	case c.Upstream == "":
	case upstream == nil:
		warnings = append(warnings, fmt.Sprintf("upstream %q is ignored, because no member has that name", c.Upstream))
	case upstream.Role != membership.RoleFollower:
		warnings = append(warnings, fmt.Sprintf("upstream %q is ignored, because it is a %s and must be a follower",
			c.Upstream, upstream.Role))
	}
	if c.LeaderSite == "" || c.Role != membership.RoleVoter {
		return warnings
	}
	var sites []string
	for _, voter := range members.FilterByRole(membership.RoleVoter) {
		sites = append(sites, voter.Site)
	}
	if !slices.Contains(sites, c.LeaderSite) {
		slices.Sort(sites)
		warnings = append(warnings, fmt.Sprintf("leader_site %q is ignored, because the sites of the voters are %q",
			c.LeaderSite, slices.Compact(sites)))
	}
	return warnings
}

// updateConfigWarnings follows each new member list, and logs the warnings that the previous list did not have.
func (i *instance) updateConfigWarnings(members *membership.List) {
	warnings := i.config.listWarnings(members)
	previous := i.getConfigWarnings()
	for _, warning := range warnings {
		if !slices.Contains(previous, warning) {
			i.logger.Warn(warning)
		}
	}
	i.configWarnings.Store(&warnings)
}

func (i *instance) getConfigWarnings() []string {
	if warnings := i.configWarnings.Load(); warnings != nil {
		return *warnings
	}
	return nil
}
