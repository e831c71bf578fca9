package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
)

func addUncomparedFlag(command *cobra.Command, isAccepted *bool) {
	command.Flags().BoolVar(isAccepted, "accept-uncompared", false,
		"with --from-node, copy value files of version 1 that no other voter has confirmed")
}

// checkCompared refuses to copy from a stopped node what that node would not serve.
func checkCompared(replica *backup.Replica, config *node.Config, isAccepted bool) error {
	voters := voterchain.ListKeys(replica.Store.Members().FilterByRole(membership.RoleVoter))
	isSoleVoter := len(voters) == 1 && config.Role == membership.RoleVoter
	if isAccepted || isSoleVoter || replica.Store.CheckCompared() == nil {
		return nil
	}
	return errors.New("its value files are of version 1, whose checksums do not show a misplaced file, and no " +
		"comparison has checked them; start the node with this release beside a majority of the voters until it is " +
		"ready, or, if those are lost, pass --accept-uncompared")
}
