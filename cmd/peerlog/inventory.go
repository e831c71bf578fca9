package main

import (
	"fmt"
	"io"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// initFromInventory creates the cluster that the inventory file at path describes.
func initFromInventory(path, directory string, output, warnings io.Writer) error {
	hosts, err := inventory.Load(path)
	if err != nil {
		return err
	}
	placements := hosts.ListPlacements()
	clusterID, err := inventory.WriteCluster(directory, placements)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "cluster", clusterID)
	founderCount := 0
	for _, placement := range placements {
		fmt.Fprintf(output, "%-8s %s\n", placement.Member.Role, placement.GetConfigPath(directory))
		if placement.Member.Role == membership.RoleVoter {
			founderCount++
		}
	}
	warnAboutFewFounders(warnings, founderCount)
	return nil
}
