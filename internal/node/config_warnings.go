package node

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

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

// configWarnings holds the warnings for the latest member list. It is safe for concurrent use.
type configWarnings struct{ current atomic.Pointer[[]string] }

// update follows each new member list, and logs the warnings that the previous list did not have.
func (w *configWarnings) update(warnings []string, logger *slog.Logger) {
	previous := w.list()
	for _, warning := range warnings {
		if !slices.Contains(previous, warning) {
			logger.Warn(warning)
		}
	}
	w.current.Store(&warnings)
}

func (w *configWarnings) list() []string {
	if warnings := w.current.Load(); warnings != nil {
		return *warnings
	}
	return nil
}
