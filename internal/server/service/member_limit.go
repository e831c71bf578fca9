package service

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const (
	nodeVersionTimeout = 3 * time.Second
	maxNamedNodes      = 8
)

// checkNodesAreUpgraded fails unless each follower and relay that change keeps shows protocol version 3.
// They need the whole list, so the feed of an older one would end.
func (s *Service) checkNodesAreUpgraded(ctx context.Context, change *protocol.MemberChange) error {
	ctx, cancel := context.WithTimeout(ctx, nodeVersionTimeout)
	defer cancel()
	members := s.Members()
	nodes := slices.Concat(members.FilterByRole(membership.RoleFollower), members.FilterByRole(membership.RoleRelay))
	nodes = slices.DeleteFunc(nodes, func(node *membership.Member) bool {
		return slices.Contains(change.Remove, node.Name)
	})
	problems := make([]string, len(nodes))
	var queries sync.WaitGroup
	for index, node := range nodes {
		queries.Go(func() {
			if nodeVersion, err := s.config.QueryNodeVersion(ctx, node.Key); err != nil {
				problems[index] = node.Name + " does not answer"
			} else if nodeVersion < version.V3 {
				problems[index] = node.Name + " runs an earlier release"
			}
		})
	}
	queries.Wait()
	problems = slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
	if len(problems) == 0 {
		return nil
	}
	if count := len(problems); count > maxNamedNodes {
		problems = append(problems[:maxNamedNodes], fmt.Sprintf("and %d more", count-maxNamedNodes))
	}
	return protocol.Errorf(protocol.CodeMembershipRefused, "followers and relays of earlier releases cannot follow a "+
		"list of more than %d members or 4 MiB: %s; upgrade them first, or pass --force to cut them off until then",
		membership.MaxVersion2Members, strings.Join(problems, ", "))
}
