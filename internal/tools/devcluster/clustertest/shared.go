package clustertest

import (
	"context"
	"errors"
	"os"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// RunWithCluster calls run with a cluster in a temporary directory. It is for
// TestMain, when examples need a cluster and so no testing.TB exists.
func RunWithCluster(options devcluster.Options, run func(*devcluster.Cluster) error) (err error) {
	if options.Executable, err = buildOnce(); err != nil {
		return err
	}
	if options.Directory, err = os.MkdirTemp("", "peerlog-test-"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Directory)
	cluster, err := devcluster.Start(context.Background(), options)
	if err != nil {
		return err
	}
	return errors.Join(run(cluster), cluster.Stop())
}
