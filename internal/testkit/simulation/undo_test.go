package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/undo"
)

func TestUndoTakesValuesOlderThanTheLogOnlyFromAFittingBackup(t *testing.T) {
	chosen := settings{VoterCount: 1, RetentionBytes: 1 << 20, HistoryChanges: 2}
	runScript(t, chosen, nil, func(t *testing.T, c *cluster) {
		ctx, admin := t.Context(), c.admin.Client
		tooOldIndex := c.requirePut("job/old")
		c.overrunRetention()
		backupIndex := c.requirePut("job/recent")
		deletion, err := admin.DeleteRange(ctx, client.Prefix("job/"))
		require.NoError(t, err)
		for range 4 {
			c.requirePut("other")
		}
		plan, err := undo.NewPlan(ctx, admin, undo.Selection{Keys: client.Prefix("job/"), FirstIndex: deletion.LogIndex})
		require.NoError(t, err)
		require.Equal(t, 1, plan.CountUnresolved())

		getKey := func(string) (*client.KeyValue, error) { return &client.KeyValue{Value: []byte("saved")}, nil }
		require.ErrorContains(t, plan.ResolveFromBackup(tooOldIndex, getKey), `key "job/old" needs one from`)
		require.ErrorContains(t, plan.ResolveFromBackup(deletion.LogIndex, getKey), `key "job/old" needs one from`)
		require.NoError(t, plan.ResolveFromBackup(backupIndex, getKey))
		_, err = undo.Apply(ctx, admin, plan.ListSteps())
		require.NoError(t, err)
		for key, expected := range map[string]string{"job/old": "saved", "job/recent": "value"} {
			actual, err := admin.Get(ctx, key)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual.Value))
		}
		_, err = undo.Apply(ctx, admin, plan.ListSteps())
		require.ErrorIs(t, err, client.ErrCompareFailed)
	})
}

// overrunRetention writes several times a retention of 1 MiB to the key "other".
func (c *cluster) overrunRetention() {
	values, value := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10)
	for range 100 {
		_, _ = values.Read(value)
		_, err := c.admin.Put(c.t.Context(), "other", value)
		require.NoError(c.t, err)
		time.Sleep(200 * time.Millisecond)
	}
}
