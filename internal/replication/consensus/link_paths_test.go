package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

func TestOneAcknowledgementInEachTickTakesEveryPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &link{config: &Config{ElectionTimeout: DefaultElectionTimeout}}
		redundantCount := 0
		for range 100 {
			if k.needsEveryPath(&core.Message{Kind: core.KindAppendResponse}) {
				redundantCount++
			}
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, 10, redundantCount)
		for range 2 {
			require.True(t, k.needsEveryPath(&core.Message{Kind: core.KindAppendResponse, Flags: core.FlagRejected}))
			require.True(t, k.needsEveryPath(&core.Message{Kind: core.KindHeartbeatResponse}))
		}
	})
}
