package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/testkit/chaos"
)

// sizeFlags select a named size and override some of its fields.
type sizeFlags struct {
	name                     string
	writeRate                int
	followerCount, leafCount uint16
}

func (f *sizeFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.name, "size", "auto", "small, medium, large, or auto to choose by the number of cores")
	flags.IntVar(&f.writeRate, "write-rate", 0, "writes per second, instead of the rates of the size")
	flags.Uint16Var(&f.followerCount, "followers", 0, "followers in the fleet, instead of those of the size")
	flags.Uint16Var(&f.leafCount, "leaves", 0, "leaves in the fleet, instead of those of the size")
}

func (f *sizeFlags) getSize(command *cobra.Command) (chaos.Size, error) {
	size, err := chaos.FindSize(f.name)
	switch {
	case err != nil:
		return size, err
	case f.writeRate < 0:
		return size, fmt.Errorf("--write-rate is %d, which is negative", f.writeRate)
	case f.writeRate > 0:
		size.WriteRate, size.FleetWriteRate = f.writeRate, f.writeRate
	}
	if command.Flags().Changed("followers") {
		size.FleetFollowers = int(f.followerCount)
	}
	if command.Flags().Changed("leaves") {
		size.FleetLeaves = int(f.leafCount)
	}
	if size.FleetFollowers == 0 {
		return size, errors.New("--followers is 0, expected at least 1")
	}
	return size, nil
}
