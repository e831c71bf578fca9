package consensus

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestAppendGateDropsForABoundedTime(t *testing.T) {
	const uncommittedTimeout = 150 * time.Millisecond
	for commitIndex, expectedDelay := range map[uint64]time.Duration{7: uncommittedTimeout, 8: store.AppendSpaceTimeout} {
		synctest.Test(t, func(t *testing.T) {
			lacksSpace := true
			gate := appendGate{mustDelayAppend: func(int64) bool { return lacksSpace }, uncommittedTimeout: uncommittedTimeout}
			createAppend := func(dataBytes int) *core.Message {
				entries := []wal.Entry{{Index: 8, Data: make([]byte, dataBytes)}}
				return &core.Message{Kind: core.KindAppend, Index: 7, Commit: commitIndex, Entries: entries}
			}
			small, large := createAppend(100), createAppend(store.AppendCheckBytes)
			for range 2 {
				require.True(t, gate.admitMessage(small), "a delete needs no free space")
				require.False(t, gate.admitMessage(large))
				require.True(t, gate.admitMessage(&core.Message{Kind: core.KindAppend}), "cleaning needs the commit index")
				time.Sleep(expectedDelay - time.Millisecond)
				require.False(t, gate.admitMessage(large))
				time.Sleep(time.Millisecond)
				require.True(t, gate.admitMessage(large))
			}
			require.False(t, gate.admitMessage(large))
			lacksSpace = false
			require.True(t, gate.admitMessage(large))
		})
	}
}

const limitedDiskBytes = 32 << 20

// restartOnLimitedDisk returns the disk of limitedDiskBytes that v then uses.
func (v *testVoter) restartOnLimitedDisk() *storetest.LimitedDisk {
	v.kill()
	v.limitedDisk = storetest.NewLimitedDisk(v.dataFS, limitedDiskBytes, syscall.ENOSPC)
	v.start()
	v.cluster.waitUntilReadable(v.cluster.voters)
	return v.limitedDisk
}

func TestBurstOfAppendsWaitsForCleaning(t *testing.T) {
	for name, isNeededForQuorum := range map[string]bool{"outside the quorum": false, "in the quorum": true} {
		t.Run(name, func(t *testing.T) {
			runStartedCluster(t, 3, func(c *testCluster, leader *testVoter) {
				followers, leadership := exclude(c.voters, leader), leader.getLeadership()
				limited := followers[0]
				disk := limited.restartOnLimitedDisk()
				if isNeededForQuorum {
					followers[1].kill()
				}
				c.network.SetDefaultDelay(100 * time.Microsecond) // the burst outruns the rounds of cleaning
				const valueBytes = 256 << 10
				c.history.fixedKey = []byte("position")
				for range limitedDiskBytes * 3 / 2 / valueBytes {
					require.NoError(t, <-c.history.propose(leadership, leader.store, nil, valueBytes))
				}
				c.waitUntil("the voter has caught up", func() bool { return limited.store.Position() == leader.store.Position() })
				require.Zero(t, disk.RefusalCount.Load(), "the log must leave the working space")
				leader.requireLeadership(leadership)
				for _, v := range c.getRunning() {
					require.Zero(t, v.node.unwrittenBytes.Load(), v.name)
				}
			})
		})
	}
}
