package rpc_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/server/service"
)

// runWithClient runs test in simulated time, with a client whose put of "first" has succeeded.
func runWithClient(t *testing.T, config rpc.Config, test func(*testing.T, *fakeCluster, *rpc.Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		client := cluster.newClient(config)
		requireSuccess(t, client, newPut("first"))
		test(t, cluster, client)
	})
}

func requireAppliedOnce(t *testing.T, cluster *fakeCluster, expectedCount int) {
	t.Helper()
	keys := cluster.listAppliedKeys()
	require.Len(t, keys, expectedCount)
	slices.Sort(keys)
	require.Len(t, slices.Compact(keys), expectedCount)
}

// applyWithoutResponse makes node apply each put and keep its response.
func applyWithoutResponse(node *fakeNode) {
	node.setIntercept(func(request *protocol.Request, _ doneFunc) bool {
		_, _ = node.executeLocked(request)
		return true
	})
}

func refuseWith(code protocol.Code) func(*protocol.Request, doneFunc) bool {
	return func(_ *protocol.Request, done doneFunc) bool {
		done(nil, protocol.Errorf(code, "refused with code %d", code))
		return true
	}
}

func TestWritesResumeWithinOneRoundTripOfANewLeader(t *testing.T) {
	faults := map[string]func(*fakeCluster){
		"silent":       func(c *fakeCluster) { c.network.Isolate("v0") },
		"closed":       func(c *fakeCluster) { c.voters[0].transport.Close() },
		"no results":   func(c *fakeCluster) { applyWithoutResponse(c.voters[0]) },
		"replies cut":  func(c *fakeCluster) { c.network.SetBlocked("v0", "client", true) },
		"stepped down": func(c *fakeCluster) { c.elect(nil, c.voters[0]) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
				wait := submitPuts(t, client, 0, 400, time.Millisecond)
				time.Sleep(100 * time.Millisecond)
				fault(cluster)
				time.Sleep(350 * time.Millisecond)
				cluster.elect(cluster.voters[2], cluster.voters[1:]...)
				electedAt := time.Now()
				require.Empty(t, wait())
				// The node polls its view every 10 ms; then the view, the request and the response travel.
				require.LessOrEqual(t, time.Since(electedAt), 10*time.Millisecond+3*oneWayDelay)
				requireAppliedOnce(t, cluster, 401)
			})
		})
	}
}

func TestNewLeaderIsRedialedAfterItsOutage(t *testing.T) {
	for outage := 500 * time.Millisecond; outage < 7*time.Second; outage += 730 * time.Millisecond {
		runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
			wait := submitPuts(t, client, 0, int(outage/(10*time.Millisecond))+20, 10*time.Millisecond)
			time.Sleep(200 * time.Millisecond)
			cluster.update(func() { cluster.lostAddress = "v2:1" })
			cluster.network.BlackHole("v2")
			time.Sleep(outage)
			cluster.update(func() { cluster.lostAddress = "" })
			cluster.elect(cluster.voters[2], cluster.voters...)
			electedAt := time.Now()
			require.Empty(t, wait())
			requireSuccess(t, client, newPut("to the new leader"))
			require.Less(t, time.Since(electedAt), 300*time.Millisecond)
		})
	}
}

func TestLocalNodeIsNotPolledBeforeTheFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := rpc.New(rpc.Config{GetMembers: func() *membership.List {
			t.Error("the node was polled")
			return nil
		}})
		defer client.Close()
		time.Sleep(time.Second)
	})
}

func TestWritesSurviveLostConnections(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		wait := submitPuts(t, client, 0, 1000, 5*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		cluster.network.Reset("client")
		time.Sleep(time.Second)
		cluster.network.Roam("client", "elsewhere")
		require.Empty(t, wait())
		requireAppliedOnce(t, cluster, 1001)
	})
}

func TestWriteWithNoLeaderIsNotApplied(t *testing.T) {
	runWithClient(t, rpc.Config{RetryTimeout: time.Second}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.elect(nil, cluster.voters...)
		start := time.Now()
		_, err := client.Execute(t.Context(), newPut("refused"))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
		require.ErrorContains(t, err, "knows a leader")
		require.InDelta(t, 1.05, time.Since(start).Seconds(), 0.06)

		cluster.elect(cluster.voters[0], cluster.voters...)
		requireSuccess(t, client, newPut("accepted"))
		require.Equal(t, []string{"first", "accepted"}, cluster.listAppliedKeys())
	})
}

func TestMinorityRefusesWithinASecond(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		time.Sleep(3 * time.Second) // idle connections are pinged least often
		cluster.network.Partition([]string{"client", "v2"}, []string{"v0", "v1"})
		time.AfterFunc(600*time.Millisecond, func() {
			cluster.update(func() {
				cluster.voters[2].leader, cluster.voters[2].isInMinority, cluster.voters[2].stalledAt = identity.Key{}, true, 2
			})
		})
		for _, test := range []struct {
			request  *protocol.Request
			expected protocol.Code
		}{{newPut("in flight"), protocol.CodeUnknownOutcome}, {newPut("never sent"), protocol.CodeUnavailable}, {newRead(false), protocol.CodeUnavailable}} {
			start := time.Now()
			_, err := client.Execute(t.Context(), test.request)
			require.Equal(t, test.expected, protocol.GetCode(err))
			require.ErrorContains(t, err, "minority")
			require.Less(t, time.Since(start), time.Second)
		}
		requireSuccess(t, client, newRead(true))
	})
}

func TestOneIsolatedVoterDoesNotCutAnElectionShort(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.elect(nil, cluster.voters...)
		cluster.update(func() { cluster.voters[0].isInMinority = true })
		time.AfterFunc(3*time.Second, func() { cluster.elect(cluster.voters[1], cluster.voters[1:]...) })
		requireSuccess(t, client, newPut("after a long election"))
	})
}

func TestWriteToASilentLeaderIsUnknown(t *testing.T) {
	runWithClient(t, rpc.Config{RetryTimeout: time.Second}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.network.Isolate("client")
		start := time.Now()
		_, err := client.Execute(t.Context(), newPut("in flight"))
		require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
		require.Less(t, time.Since(start), 1200*time.Millisecond)
		_, err = client.Execute(t.Context(), newPut("never sent"))
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	})
}

func TestRefusalAfterAnUnknownAttemptIsUnknown(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodePermissionDenied, protocol.CodeRequestIDExpired, protocol.CodeNotLeader} {
		runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
			applyWithoutResponse(cluster.voters[0])
			cluster.voters[1].setIntercept(refuseWith(code))
			wait := submitPuts(t, client, 0, 1, 0)
			time.Sleep(time.Second)
			cluster.elect(cluster.voters[1], cluster.voters...)
			errs := wait()
			require.Len(t, errs, 1)
			require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(errs[0]))
			requireAppliedOnce(t, cluster, 2)
		})
	}
}

func TestCancellationReportsWhetherTheWriteWasSent(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		applyWithoutResponse(cluster.voters[0])
		// A node that is slow but alive does not start the retry timeout.
		ctx, cancel := context.WithTimeout(t.Context(), 3*rpc.DefaultRetryTimeout)
		defer cancel()
		submitted := make(chan error, 1)
		client.Submit(ctx, newPut("submitted"), func(_ *protocol.Response, err error) { submitted <- err })
		_, executed := client.Execute(ctx, newPut("executed"))
		for _, err := range []error{executed, <-submitted} {
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
		}
		_, err := client.Execute(ctx, newPut("never sent"))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	})
}

func TestSessionLifecycle(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		requireLastID := func(expected protocol.RequestID) {
			t.Helper()
			var actual protocol.RequestID
			cluster.update(func() { actual = cluster.lastID })
			require.Equal(t, expected, actual)
		}
		var release func()
		cluster.voters[0].setIntercept(func(request *protocol.Request, done doneFunc) bool {
			cluster.voters[0].intercept, release = nil, func() { done(&protocol.Response{}, nil) }
			return true
		})
		wait := submitPuts(t, client, 0, 1, 0)
		time.Sleep(time.Second)
		requireSuccess(t, client, newPut("above a pending write"))
		requireLastID(protocol.RequestID{Session: 1, Sequence: 3, FirstPending: 2})
		cluster.update(release)
		require.Empty(t, wait())
		requireSuccess(t, client, newPut("none pending"))
		requireLastID(protocol.RequestID{Session: 1, Sequence: 4, FirstPending: 4})

		cluster.update(func() { clear(cluster.sessions) })
		requireSuccess(t, client, newPut("after expiry"))
		requireLastID(protocol.RequestID{Session: 2, Sequence: 1, FirstPending: 1})

		client.Close()
		var sessionCount int
		cluster.update(func() { sessionCount = len(cluster.sessions) })
		require.Zero(t, sessionCount)
	})
}

func TestRefusedSessionFailsItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.voters[0].setIntercept(refuseWith(protocol.CodePermissionDenied))
		_, err := cluster.newClient(rpc.Config{}).Execute(t.Context(), newPut("k"))
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
	})
}

func TestUnknownKeyIsDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		cluster.clientKey = identity.GeneratePrivateKey()
		start := time.Now()
		_, err := cluster.newClient(rpc.Config{}).Execute(t.Context(), newPut("k"))
		require.Equal(t, protocol.CodePermissionDenied, protocol.GetCode(err))
		require.ErrorContains(t, err, "not a member")
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestOverloadShrinksTheWindow(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		const capacity, writeCount = 200, 4000
		leader, heldCount, refusalCount := cluster.voters[0], 0, 0
		leader.setIntercept(func(request *protocol.Request, done doneFunc) bool {
			if heldCount == capacity {
				refusalCount++
				return refuseWith(protocol.CodeOverloaded)(request, done)
			}
			heldCount++
			response, err := leader.executeLocked(request)
			time.AfterFunc(50*time.Millisecond, func() {
				cluster.update(func() { heldCount-- })
				done(response, err)
			})
			return true
		})
		require.Empty(t, submitPuts(t, client, 0, writeCount, 0)())
		requireAppliedOnce(t, cluster, writeCount+1)
		leader.setIntercept(nil)
		t.Logf("%d refusals", refusalCount)
		require.Less(t, refusalCount, 2*writeCount)
	})
}

func TestPendingBytesAreBounded(t *testing.T) {
	runWithClient(t, rpc.Config{MaxPendingBytes: 10_000}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		errs := submitPuts(t, client, 0, 100, 0)()
		require.Greater(t, len(errs), 50)
		for _, err := range errs {
			require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
		}
		requireSuccess(t, client, newPut("above the limit by itself", make([]byte, 20_000)...))
		requireAppliedOnce(t, cluster, 102-len(errs))
	})
}

func TestRenewalPassesAFullBacklog(t *testing.T) {
	runWithClient(t, rpc.Config{MaxPendingBytes: 10_000}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.voters[0].setIntercept(func(request *protocol.Request, _ doneFunc) bool { return request.Kind == protocol.KindTxn })
		client.Submit(t.Context(), newPut("never answered", make([]byte, 10_000)...), func(*protocol.Response, error) {})
		require.Len(t, submitPuts(t, client, 0, 1, 0)(), 1)
		requireSuccess(t, client, &protocol.Request{Kind: protocol.KindRenewLease, Lease: 1})
	})
}

func TestLongRequestOnASlowLinkIsNotSilence(t *testing.T) {
	runWithClient(t, rpc.Config{RetryTimeout: time.Second}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.network.SetBandwidth("client", "v0", 250_000)
		requireSuccess(t, client, newPut("large", make([]byte, 1<<20)...))
	})
}

func TestCloseAnswersPendingWrites(t *testing.T) {
	runWithClient(t, rpc.Config{}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		applyWithoutResponse(cluster.voters[0])
		wait := submitPuts(t, client, 0, 10, 0)
		time.Sleep(time.Second)
		client.Close()
		errs := wait()
		require.Len(t, errs, 10)
		for _, err := range errs {
			require.ErrorIs(t, err, rpc.ErrClosed)
			require.Equal(t, protocol.CodeUnknownOutcome, protocol.GetCode(err))
		}
		_, err := client.Execute(t.Context(), newPut("late"))
		require.ErrorIs(t, err, rpc.ErrClosed)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	})
}

func TestLeafCannotNameTheLeader(t *testing.T) {
	runWithClient(t, rpc.Config{NodeName: "leaf"}, func(t *testing.T, cluster *fakeCluster, client *rpc.Client) {
		cluster.elect(cluster.leaf, cluster.leaf)
		cluster.leaf.setIntercept(func(request *protocol.Request, done doneFunc) bool {
			return request.IsWrite() && refuseWith(protocol.CodeInvalidArgument)(request, done)
		})
		require.Equal(t, "leaf", string(requireSuccess(t, client, newRead(true)).Status))
		requireSuccess(t, client, newPut("to the leader"))
	})
}

func TestNodeForwardsToItselfAndToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFakeCluster(t)
		self := cluster.voters[0]
		forwarder := rpc.New(rpc.Config{
			Transport: self.transport, GetMembers: func() *membership.List { return cluster.members }, GetLocalView: self.GetView,
			Local: func(ctx context.Context, request *protocol.Request, done doneFunc) {
				self.Submit(ctx, service.Caller{Key: self.key}, request, done)
			},
		})
		defer forwarder.Close()
		start := time.Now()
		requireSuccess(t, forwarder, newPut("first"))
		require.Zero(t, time.Since(start), "the network was used")

		applyWithoutResponse(self)
		wait := submitPuts(t, forwarder, 0, 100, 10*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		cluster.elect(cluster.voters[1], cluster.voters...)
		time.Sleep(400 * time.Millisecond)
		self.setIntercept(nil)
		cluster.elect(self, cluster.voters...)
		require.Empty(t, wait())
		requireAppliedOnce(t, cluster, 101)
	})
}
