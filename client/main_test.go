package client_test

import (
	"crypto/rand"
	"log"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// TestMain gives the examples, and the tests that inject no fault, one cluster of real processes.
func TestMain(m *testing.M) {
	err := clustertest.RunWithCluster(devcluster.Options{Voters: 3, Leaves: 1}, func(cluster *devcluster.Cluster) error {
		err := os.Setenv("PEERLOG_CONFIG", cluster.GetClientConfigPath("A"))
		m.Run()
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
}

// openClient opens the shared cluster, unless a function of configure replaces the configuration.
func openClient(t *testing.T, configure ...func(*client.Config)) *client.Client {
	t.Helper()
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	require.NoError(t, err)
	config.RetryTimeout.Duration = time.Minute // the machine may be loaded
	for _, change := range configure {
		change(&config)
	}
	opened, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// newPrefix returns a key prefix that no other test, or run of this test, uses.
func newPrefix() string { return rand.Text() + "/" }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
