package main

import (
	"testing"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestVerifyAndWaitReachMoreLeavesThanARelayAllowsCircuits(t *testing.T) {
	configureNode := func(member *membership.Member, config *node.Config) {
		if config.RelayOnly = member.Role == membership.RoleLeaf; member.Role == membership.RoleRelay {
			config.RelayMaxCircuitsPerKey = 3
		}
	}
	c := startCommandLine(t, devcluster.Options{Voters: 1, Relays: 1, Leaves: 5, ConfigureNode: configureNode})
	c.run(0, "put", "truck/1/route", "Lyon")
	c.run(0, "wait", "leaf-1", "leaf-2", "leaf-3", "leaf-4", "leaf-5", "--timeout", "1m")
	c.run(0, "verify", "--retry-timeout", "1m")
}
