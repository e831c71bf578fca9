package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

// In these tests all connections of a client share one queue, as they do in a modem.

// submitPuts starts putCount puts at once, and waits for them.
func submitPuts(t *testing.T, sender *siteClient, putCount, valueBytes int) {
	results := make(chan error, putCount)
	content := newIncompressibleValue(putCount * valueBytes)
	for number := range putCount {
		put := client.OpPut(fmt.Sprint("position/", number), content[number*valueBytes:][:valueBytes])
		txn := client.Txn{Then: []client.Op{put}}
		sender.TxnAsync(t.Context(), txn, func(_ client.TxnResult, err error) { results <- err })
	}
	for range putCount {
		require.NoError(t, <-results)
	}
}

func TestUploadsOnASharedSlowLinkCommitAndKeepALock(t *testing.T) {
	for name, test := range map[string]struct{ putCount, valueBytes int }{
		"one large put": {putCount: 1, valueBytes: 600_000},
		"burst":         {putCount: 1500, valueBytes: 400},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
				truck := c.openClient("truck", "B", c.clientConfig)
				c.limitAccessLink(truck.host, 2*slowLinkRate)
				lock, err := truck.Lock(t.Context(), "dock", 5*time.Second)
				require.NoError(t, err)
				submitPuts(t, truck, test.putCount, test.valueBytes)
				require.NoError(t, lock.Err())
			})
		})
	}
}

func TestReadFromSevenVotersOnASharedSlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond int
		breakSockets   func(*simnet.Network, string)
	}{
		"64 kbit/s":              {bytesPerSecond: slowLinkRate / 2},
		"resets":                 {bytesPerSecond: slowLinkRate, breakSockets: (*simnet.Network).Reset},
		"silent address changes": {bytesPerSecond: slowLinkRate, breakSockets: (*simnet.Network).BlackHole},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, settings{VoterCount: 7}, nil, func(t *testing.T, c *cluster) {
				value := newIncompressibleValue(25 * test.bytesPerSecond)
				_, err := c.admin.Put(t.Context(), "map", value)
				require.NoError(t, err)
				truck := c.openClient("truck", "B", c.clientConfig)
				c.limitAccessLink(truck.host, test.bytesPerSecond)
				if test.breakSockets != nil {
					c.breakRegularly(truck.host, test.breakSockets)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // a second copy would not fit
				defer cancel()
				result, err := truck.Get(ctx, "map")
				require.NoError(t, err)
				require.True(t, bytes.Equal(value, result.Value))
			})
		})
	}
}

// The search for the older events asks every voter for its status.
func TestLogReadOnASharedSlowLinkBlamesNoRunningVoter(t *testing.T) {
	runScript(t, settings{VoterCount: 7, RetentionBytes: 1 << 20}, nil, func(t *testing.T, c *cluster) {
		firstIndex, err := c.admin.Put(t.Context(), "small", []byte("old"))
		require.NoError(t, err)
		c.overrunRetention()
		dead := exclude(c.listVoters(), c.getLeader())[0]
		dead.kill()
		truck := c.openClient("truck", "B", c.clientConfig)
		c.limitAccessLink(truck.host, slowLinkRate/2)
		for _, err = range truck.FollowLog(t.Context(), client.Key("small"), firstIndex) {
			break
		}
		require.ErrorIs(t, err, client.ErrCompacted)
	})
}
