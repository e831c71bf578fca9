//go:build linux

package main

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/experiments/packetnet"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestForwardingClusterCommitsOnALossyNetwork(t *testing.T) {
	o := &options{ForwardAppends: true, LossPercent: 0.1, ClientSite: "A", executable: clustertest.BuildExecutable(t)}
	c := &cluster{options: o, directory: t.TempDir(), network: packetnet.New(1500)}
	defer c.stop()
	err := c.start()
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip(err)
	}
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, putErr := c.runClient("put", "key", "expected")
		output, getErr := c.runClient("get", "key")
		return putErr == nil && getErr == nil && bytes.Contains(output, []byte("expected"))
	}, 5*time.Minute, 10*time.Millisecond)
	metrics, err := c.sampleMetrics(c.members[0])
	require.NoError(t, err)
	for _, name := range []string{"wide_area_bytes", "sent_bytes", "peerlog_raft_term"} {
		require.Positive(t, metrics[name], name)
	}
}
