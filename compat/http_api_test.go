package compat

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

func TestHTTPAPIFromNode(t *testing.T) {
	endpoint := startPeerlog(t, cluster.PeerlogOptions{}).GetEndpoints()[0]
	output, err := exec.CommandContext(newContext(t), "node", "examples/node/http_api.mjs", endpoint).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, `appended 41: replay=false
appended 41: replay=true
appended 42: replay=false
event 41
event 42
job 41: attempt 1
job 41: attempt 2
job 42: attempt 1
next job: null
dead letter: dead/41
`, string(output))
}
