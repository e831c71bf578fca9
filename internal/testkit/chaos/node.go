package chaos

import (
	"context"
	"os"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/faultfs"
)

// faultyDiskVariable, in a node's environment, puts its data directory on faultfs.
const faultyDiskVariable = "CHAOS_FAULTY_DISK"

// RunNode is `peerlog node`, on a simulated disk if the scenario asked for one.
func RunNode(ctx context.Context, configPath string) error {
	options := node.Options{LogQueue: node.NewLogQueue(os.Stderr)}
	defer options.LogQueue.Flush()
	if os.Getenv(faultyDiskVariable) != "" {
		config, err := node.LoadConfig(configPath)
		if err != nil {
			return err
		}
		// Only Run.CutPower loses unsynced data. After a plain kill the page cache survives.
		disk := faultfs.Options{Root: config.DataDirectory}
		if err := faultfs.KeepUnsynced(disk); err != nil {
			return err
		}
		if options.FS, err = faultfs.New(disk); err != nil {
			return err
		}
	}
	return node.RunFile(ctx, configPath, options)
}
