package rpc_test

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestBacklogSurvivesASecondHandover(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const writeCount = 1200
		for _, voter := range cluster.voters {
			cluster.network.SetBandwidth("client", voter.name, 1_000_000)
		}
		results := make(chan error, writeCount)
		for key := range writeCount {
			client.Submit(t.Context(), newPut(key, newIncompressibleValue(10_000)...), func(_ *protocol.Response, err error) {
				results <- err
			})
		}
		time.Sleep(time.Second)
		cluster.elect(cluster.voters[1], cluster.voters...)
		time.Sleep(rpc.DefaultRetryTimeout + 2*time.Second)
		resultCount := len(results)
		cluster.elect(cluster.voters[2], cluster.voters...)
		for range writeCount {
			require.NoError(t, <-results)
		}
		require.Less(t, resultCount, writeCount, "some writes were pending at both handovers")
	})
}

func TestRefusedWriteExpiresWhileOthersSucceed(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			isRefused := request.Txn != nil && string(request.Txn.Then[0].Key) == "refused"
			return isRefused && refuseWith(protocol.CodeUnavailable)(request, done)
		})
		wait, start := submitPuts(t, client, 0, 200, 50*time.Millisecond), time.Now()
		_, err := client.Execute(t.Context(), newPut("refused"))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.Less(t, time.Since(start), rpc.DefaultRetryTimeout+time.Second)
		require.Empty(t, wait())
	})
}

func TestErrorHasTheCodeOfItsCause(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.network.Isolate("client")
		_, err := client.Execute(t.Context(), newPut("sent before the outage is noticed"))
		require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
		require.Equal(t, protocol.CodeUnavailable, rpc.GetCauseCode(err))

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = client.Execute(ctx, newPut("cancelled"))
		require.Zero(t, rpc.GetCauseCode(err))
	})
}

func TestWriteIsNotResentAfterItsWindow(t *testing.T) {
	runWithClient(t, rpc.Config{RetryTimeout: time.Hour}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		for outage, expectedCount := range map[time.Duration]int{10 * time.Second: 2, 32 * time.Second: 1} {
			attemptCount := 0
			cluster.voters[0].setIntercept(func(_ *protocol.Request, done doneFunc) bool {
				if attemptCount++; attemptCount > 1 {
					done(&protocol.Response{}, nil)
					return true
				}
				cluster.network.Isolate("client")
				time.AfterFunc(outage, cluster.network.Heal)
				return true
			})
			put := newPut("k")
			put.ID.Name = protocol.FormatWindowName("name", protocol.MinRequestWindow)
			_, err := client.Execute(t.Context(), put)
			cluster.update(func() { assert.Equal(t, expectedCount, attemptCount) })
			if expectedCount == 1 {
				require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
				require.Equal(t, protocol.CodeRequestIDExpired, rpc.GetCauseCode(err))
			} else {
				require.NoError(t, err)
			}
		}
		cluster.voters[0].setIntercept(nil)
	})
}

func TestUnknownOutcomeDoesNotHaveALaterRefusalAsItsCause(t *testing.T) {
	for refusalCode, expectedCode := range map[protocol.Code]protocol.Code{
		protocol.CodeQuotaExceeded:    protocol.CodeUnavailable,
		protocol.CodeInvalidArgument:  protocol.CodeUnavailable,
		protocol.CodePermissionDenied: protocol.CodeUnavailable,
		protocol.CodeTooLarge:         protocol.CodeUnavailable,
		protocol.CodeUnsupported:      protocol.CodeUnavailable,
		protocol.CodeOverloaded:       protocol.CodeUnavailable,
		protocol.CodeRequestIDExpired: protocol.CodeRequestIDExpired,
	} {
		runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
			nextCode := protocol.CodeUnknownOutcome
			cluster.voters[0].setIntercept(func(_ *protocol.Request, done doneFunc) bool {
				code := nextCode
				nextCode = refusalCode
				done(nil, protocol.Errorf(code, "injected failure"))
				return true
			})
			put := newPut("k")
			put.ID.Name = "name"
			_, err := client.Execute(t.Context(), put)
			require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
			require.Equal(t, expectedCode, rpc.GetCauseCode(err), "after refusal code %v", refusalCode)
		})
	}
}

// runBehindBacklog executes the first write of a session behind about 70 s of writes that use no session.
// prepare returns the intercept for the writes of a session.
func runBehindBacklog(t *testing.T, prepare func(*fakeCluster) func(*protocol.Request, doneFunc) bool) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 1400
		cluster := startFakeCluster(t)
		cluster.update(func() { cluster.clusterVersion = version.V2 })
		client, intercept := cluster.newClient(rpc.Config{}), prepare(cluster)
		for _, voter := range cluster.voters {
			cluster.network.SetBandwidth("client", voter.name, 200_000)
			voter.setIntercept(func(request *protocol.Request, done doneFunc) bool {
				if request.ID.Name != "" && voter.leader == voter.key {
					done(&protocol.Response{}, nil)
					return true
				}
				return request.ID.Sequence != 0 && intercept(request, done)
			})
		}
		start, results := time.Now(), make(chan error, writeCount)
		for key := range writeCount {
			put := newPut(key, newIncompressibleValue(10_000)...)
			put.ID.Name = strconv.Itoa(key)
			client.Submit(t.Context(), put, func(_ *protocol.Response, err error) { results <- err })
		}
		requireSuccess(t, client, newPut("last", newIncompressibleValue(10_000)...))
		require.Greater(t, time.Since(start), time.Minute)
		for range writeCount {
			require.NoError(t, <-results)
		}
	})
}

func TestSessionIsOpenedWithTheTimeOfItsFirstSend(t *testing.T) {
	var skews []time.Duration
	runBehindBacklog(t, func(*fakeCluster) func(*protocol.Request, doneFunc) bool {
		return func(request *protocol.Request, _ doneFunc) bool {
			skews = append(skews, time.Since(time.UnixMilli(int64(request.ID.SessionTime))))
			return false
		}
	})
	require.NotEmpty(t, skews)
	require.Less(t, skews[0], 30*time.Second)
}

func TestQueuedWriteSurvivesAHandoverAndTheRefusalOfItsSession(t *testing.T) {
	refusalCount := 0
	runBehindBacklog(t, func(cluster *fakeCluster) func(*protocol.Request, doneFunc) bool {
		time.AfterFunc(time.Second, func() { cluster.elect(cluster.voters[1], cluster.voters...) })
		return func(request *protocol.Request, done doneFunc) bool {
			if request.ID.SessionTime == 0 {
				return false
			}
			refusalCount++
			return refuseWith(protocol.CodeRequestIDExpired)(request, done)
		}
	})
	require.NotZero(t, refusalCount)
}
