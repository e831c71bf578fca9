package main

import (
	"fmt"
	"io"

	"github.com/delvane/peerlog/internal/inventory"
)

// initFromInventory creates the cluster that the inventory file at path describes.
func initFromInventory(path, directory string, output io.Writer) error {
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
	for _, placement := range placements {
		fmt.Fprintf(output, "%-8s %s\n", placement.Member.Role, placement.GetConfigPath(directory))
	}
	return nil
}
