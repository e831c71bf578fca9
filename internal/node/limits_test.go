package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/share"
)

func TestLogQueueDropsAndCountsWhileDestinationBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := NewLogQueue(writer)
		const messageBytes, keptCount = 1024, logQueueBytes / 1024
		var expected strings.Builder
		for index := range keptCount + 7 {
			message := fmt.Sprintf("%0*d\n", messageBytes-1, index)
			fmt.Fprint(queue, message)
			if index < keptCount {
				expected.WriteString(message)
			}
		}
		require.EqualValues(t, 7, queue.getUsage().RefusalCount)
		start := time.Now()
		queue.Flush()
		require.Equal(t, logFlushTimeout, time.Since(start))

		go func() {
			queue.Flush()
			writer.Close()
		}()
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, expected.String() == string(written), "messages are lost or out of order")

		fmt.Fprint(queue, "to a closed pipe")
		queue.Flush()
		require.EqualValues(t, 8, queue.getUsage().RefusalCount)
		require.Zero(t, queue.getUsage().Used)
	})
}

func TestSocketLimitsLeaveDescriptorsForStorage(t *testing.T) {
	for _, descriptorCount := range []int64{1024, 4096, 65536, 1 << 30} {
		limits := computeSocketLimits(descriptorCount, defaultReplicaMemoryBytes)
		require.LessOrEqual(t, limits.peer+limits.etcd+limits.http, descriptorCount-minReservedDescriptors)
		require.Positive(t, limits.http)
	}
}

func TestCollectorLimitStaysAboveLiveMemory(t *testing.T) {
	require.EqualValues(t, 1.5e9, computeCollectorLimit(4e9, memoryUse{liveBytes: 400e6, unmanagedBytes: 2.1e9}))
	require.EqualValues(t, 900e6, computeCollectorLimit(4e9, memoryUse{liveBytes: 400e6, unmanagedBytes: 8e9}))
	require.EqualValues(t, 10e9, computeCollectorLimit(4e9, memoryUse{liveBytes: 8e9}))
	require.EqualValues(t, 45e6, computeCollectorLimit(100e6, memoryUse{liveBytes: 10e6, unmanagedBytes: 30e6}))
}

func TestLeastRecentlyUsedHTTPConnectionGivesWay(t *testing.T) {
	connections := &httpConnections{limit: share.Limit{Capacity: 2}}
	connect := func() net.Conn {
		conn, _ := net.Pipe()
		connections.updateState(conn, http.StateNew)
		return conn
	}
	scraper, idle := connect(), connect()
	connections.updateState(scraper, http.StateActive)
	connect()
	connections.updateState(idle, http.StateIdle)
	require.ErrorIs(t, idle.SetDeadline(time.Time{}), io.ErrClosedPipe)
	require.NoError(t, scraper.SetDeadline(time.Time{}))
	require.EqualValues(t, 2, connections.getUsage().Used)
}
