package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

// The first call's save reaches its leader only after the second call has read the cursor.
func TestSoleConsumerRestartsAfterAnAbandonedSave(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		consumer := c.openClient("consumer", "B", c.clientConfig)
		lastIndex, err := consumer.Append(t.Context(), "input", nil)
		require.NoError(t, err)
		consumeLog := func(ctx context.Context, onEvent func()) error {
			return consumer.ConsumeLog(ctx, "cursor", client.Key("input"), func(client.Event) ([]client.Op, error) {
				onEvent()
				return nil, nil
			}, client.ThroughIndex(lastIndex))
		}
		oldLeader := c.getLeader()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var heal func()
		require.ErrorIs(t, consumeLog(ctx, func() {
			heal = c.network.block([]*host{consumer.host}, getHosts(oldLeader))
			time.AfterFunc(50*time.Millisecond, cancel)
		}), client.ErrUnknownOutcome)

		require.NoError(t, c.admin.MoveLeader(t.Context(), exclude(c.listVoters(), oldLeader)[0].name))
		require.NoError(t, consumeLog(t.Context(), func() {
			require.NoError(t, c.admin.MoveLeader(t.Context(), oldLeader.name))
			heal()
			time.Sleep(3 * time.Second)
		}))
	})
}
