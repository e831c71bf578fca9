package simulation

import (
	"context"
	"encoding/json"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
)

// refusalDuration covers several elections after the 3 s for which unverified voters wait for absent ones.
const refusalDuration = 10 * time.Second

// requireRefusal requires that no write is acknowledged for refusalDuration. Its client is new,
// because one that has seen a later term or log index might ignore a second history.
func (c *cluster) requireRefusal() {
	c.t.Helper()
	writer := c.openSeededClient(c.listVoters(), nil)
	defer writer.Close()
	logIndex, err := c.putKey(writer, "refused", refusalDuration)
	require.Error(c.t, err, "a write was acknowledged at log index %d with no valid quorum", logIndex)
}

func (c *cluster) requireAddedVoter() *machine {
	c.t.Helper()
	added, isPromoted := c.addVoter("A")
	require.True(c.t, isPromoted, "%v was not promoted", added)
	time.Sleep(time.Second)
	return added
}

// requireReplacedVoter replaces leaving as in docs/runbook.md, and stops it.
func (c *cluster) requireReplacedVoter(leaving *machine) (added *machine) {
	c.t.Helper()
	added = c.requireAddedVoter()
	require.True(c.t, c.removeVoter(leaving), "%v was not removed", leaving)
	leaving.kill()
	return added
}

// requireExit returns the error with which the latest process of m ends by itself.
func (c *cluster) requireExit(m *machine) error {
	c.t.Helper()
	running := m.getProcess()
	select {
	case <-running.exited:
	case <-time.After(progressTimeout):
		require.FailNow(c.t, "no exit", "%v still runs after %v", m, progressTimeout)
	}
	return running.err
}

func (c *cluster) fetchStatus(ctx context.Context, m *machine) (status node.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := c.admin.GetStatus(ctx, m.member.Key)
	if err == nil {
		err = json.Unmarshal(response.Document, &status)
	}
	return status, err
}

func cutPowerOf(machines ...*machine) {
	for _, m := range machines {
		m.cutPower()
	}
}
