package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestDirectAttemptThatCanOutlastItsWindowHasAClusterTime(t *testing.T) {
	const shortName = "peerlog:window:30s:photo"
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.update(func() { cluster.clusterVersion = version.V4 })
		client := cluster.newClient(rpc.Config{})
		var sentAfter time.Duration
		var losesReply bool
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if request.ID.Name == "" {
				return false
			}
			if err := request.ID.CheckAttemptAge(time.Hour); err != nil {
				done(nil, err)
				return true
			}
			if losesReply {
				losesReply = false
				done(nil, protocol.Errorf(protocol.CodeUnknownOutcome, "the leadership has ended"))
				return true
			}
			sentAfter = request.ID.SentAfter
			done(&protocol.Response{}, nil)
			return true
		})
		for _, attempt := range []struct {
			name        string
			valueBytes  int
			isForwarded bool
			losesReply  bool
			expected    time.Duration
		}{
			{name: shortName, valueBytes: 1, isForwarded: true, expected: time.Hour},
			{name: shortName, valueBytes: 100_000, expected: time.Hour},
			{name: shortName, valueBytes: 1},
			{name: shortName, valueBytes: 1, losesReply: true, expected: time.Hour},
			{name: "photo", valueBytes: 100_000, isForwarded: true},
		} {
			put := newPut("dock", make([]byte, attempt.valueBytes)...)
			put.ID.Name, put.Origin.Forwarded = attempt.name, attempt.isForwarded
			cluster.update(func() { losesReply = attempt.losesReply })
			requireSuccess(t, client, put)
			cluster.update(func() { require.Equal(t, attempt.expected, sentAfter, "%+v", attempt) })
		}
	})
}
