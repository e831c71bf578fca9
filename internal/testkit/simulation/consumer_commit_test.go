package simulation

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

// appendInput appends the numbers below eventCount to the topic "input" in one transaction, and returns its log index.
func (c *cluster) appendInput(eventCount int) uint64 {
	var txn client.Txn
	for number := range eventCount {
		txn.Then = append(txn.Then, client.OpAppend("input", fmt.Append(nil, number)))
	}
	result, err := c.admin.Txn(c.t.Context(), txn)
	require.NoError(c.t, err)
	return result.LogIndex
}

func TestHandlerReadsEarlierEffectsThroughAnotherClient(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		consumer := c.openClient("consumer", "B", c.clientConfig)
		var counts []int
		increment := func(client.Event) ([]client.Op, error) {
			stored, _ := c.admin.Get(t.Context(), "count")
			count, _ := strconv.Atoi(string(stored.Value))
			counts = append(counts, count)
			return []client.Op{client.OpPut("count", fmt.Append(nil, count+1))}, nil
		}
		end := client.ThroughIndex(c.appendInput(5))
		require.NoError(t, consumer.ConsumeLog(t.Context(), "cursor", client.Key("input"), increment, end))
		require.Equal(t, []int{0, 1, 2, 3, 4}, counts)
	})
}

// orderingCase has an effect, and a call in the handler of the next event that must follow it.
type orderingCase struct {
	name string
	// prepare returns the effect and the call. Keys start with prefix.
	prepare func(ctx context.Context, c *client.Client, prefix string) (effect client.Op, call func() error)
}

func newGuardedEffect(guard client.Compare) client.Op {
	return client.OpTxn(client.Txn{If: []client.Compare{guard}})
}

func getError[T any](_ T, err error) error { return err }

func requireResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var orderingCases = []orderingCase{
	{"put of a compared key", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		return newGuardedEffect(client.Empty(client.Prefix(prefix + "closed/"))),
			func() error { return getError(c.Put(ctx, prefix+"closed/7", nil)) }
	}},
	{"append", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		return client.OpAppend(prefix+"topic", nil), func() error { return getError(c.Append(ctx, prefix+"topic", nil)) }
	}},
	{"log index", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		return client.OpAppend(prefix+"topic", nil), func() error { return getError(c.GetLogIndex(ctx)) }
	}},
	{"delayed put", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		return client.OpDelete("peerlog-delayed/" + prefix + "job"),
			func() error { return getError(c.PutDelayed(ctx, prefix+"job", nil, time.Hour)) }
	}},
	{"claim", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		requireResult(c.Put(ctx, prefix+"jobs/2", nil))
		return client.OpDelete(prefix + "jobs/1"),
			func() error { return getError(c.Claim(ctx, prefix+"jobs/", prefix+"running/", time.Minute)) }
	}},
	{"retry", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		requireResult(c.Put(ctx, prefix+"jobs/1", nil))
		claim := requireResult(c.Claim(ctx, prefix+"jobs/", prefix+"running/", time.Minute))
		return newGuardedEffect(claim.Guard()), func() error { return claim.Retry(ctx, time.Hour) }
	}},
	{"lock", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		return newGuardedEffect(client.Empty(client.Prefix(prefix + "lock/"))),
			func() error { return getError(c.Lock(ctx, prefix+"lock", time.Minute)) }
	}},
	{"unlock", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		held := requireResult(c.Lock(ctx, prefix+"lock", time.Minute))
		return newGuardedEffect(held.Guard()), func() error { return held.Unlock(ctx) }
	}},
	{"revocation", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		lease := requireResult(c.NewLease(ctx, time.Minute))
		return client.OpPut(prefix+"key", nil).WithLease(lease.ID()), func() error { return lease.Revoke(ctx) }
	}},
	{"revocation by ID", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		id := requireResult(c.GrantLease(ctx, time.Minute)).ID
		return client.OpPut(prefix+"key", nil).WithLease(id), func() error { return c.RevokeLease(ctx, id) }
	}},
	{"keys of a lease", func(ctx context.Context, c *client.Client, prefix string) (client.Op, func() error) {
		id := requireResult(c.GrantLease(ctx, time.Minute)).ID
		return client.OpPut(prefix+"key", nil).WithLease(id), func() error { return getError(c.GetLease(ctx, id)) }
	}},
}

// The commit of the first event is in flight, so that of the second is still unsent when the third makes its call.
func TestBlockingCallsOfAHandlerFollowBatchedEffects(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		consumer := c.openClient("consumer", "B", c.clientConfig)
		lastIndex := c.appendInput(3)
		var overtakingCalls []string
		for index, testCase := range orderingCases {
			prefix := fmt.Sprint("case-", index, "/")
			effect, call := testCase.prepare(t.Context(), consumer.Client, prefix)
			handle := func(event client.Event) ([]client.Op, error) {
				switch string(event.Value) {
				case "0":
					return []client.Op{client.OpPut(prefix+"first", nil)}, nil
				case "1":
					time.Sleep(time.Microsecond)
					return []client.Op{effect, client.OpPut(prefix+"second", nil)}, nil
				}
				err := call()
				if getError(c.admin.Get(t.Context(), prefix+"second")) != nil {
					overtakingCalls = append(overtakingCalls, testCase.name)
				}
				return nil, err
			}
			require.NoError(t, consumer.ConsumeLog(t.Context(), prefix+"cursor", client.Key("input"), handle,
				client.ThroughIndex(lastIndex), client.WithBatchedCommits()), testCase.name)
		}
		require.Empty(t, overtakingCalls)
	})
}

func TestReadOfAnEffectFailsOnceItsBatchedCommitHasFailed(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		consumer := c.openClient("consumer", "B", c.clientConfig)
		var readErrors []error
		handle := func(event client.Event) ([]client.Op, error) {
			if string(event.Value) == "0" {
				return []client.Op{client.OpPut("balance", nil), client.OpPut("missing", nil).KeepLease()}, nil
			}
			for _, key := range []string{"balance", "balance", "unrelated"} {
				readErrors = append(readErrors, getError(consumer.Get(t.Context(), key)))
				time.Sleep(time.Second)
			}
			return nil, nil
		}
		err := consumer.ConsumeLog(t.Context(), "cursor", client.Key("input"), handle,
			client.ThroughIndex(c.appendInput(2)), client.WithBatchedCommits())
		require.ErrorIs(t, err, client.ErrKeyNotFound)
		for _, err := range readErrors[:2] {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.NotErrorIs(t, err, client.ErrKeyNotFound)
		}
		require.ErrorIs(t, readErrors[2], client.ErrKeyNotFound)
		require.ErrorIs(t, getError(consumer.Get(t.Context(), "balance")), client.ErrKeyNotFound)
	})
}

// The winner stores the position that the loser's first commit would have stored, and that its second one expects.
func TestLaterCommitsOfAConsumerFailAfterAnotherHasMovedItsCursor(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		loser := c.openClient("loser", "B", c.clientConfig)
		end, errStop := client.ThroughIndex(c.appendInput(4)), errors.New("stop")
		for index, winnerOptions := range [][]client.WatchOption{{end}, {end, client.WithBatchedCommits()}} {
			cursorKey, outputKey := fmt.Sprint("cursor/", index), fmt.Sprint("output/", index)
			handleFirstEvent := func(event client.Event) ([]client.Op, error) {
				if string(event.Value) != "0" {
					return nil, errStop
				}
				return []client.Op{client.OpPut(outputKey, []byte("winner"))}, nil
			}
			handle := func(event client.Event) ([]client.Op, error) {
				if string(event.Value) == "0" {
					err := c.admin.ConsumeLog(t.Context(), cursorKey, client.Key("input"), handleFirstEvent, winnerOptions...)
					require.ErrorIs(t, err, errStop)
				}
				return []client.Op{client.OpPut(outputKey, []byte("loser"))}, nil
			}
			err := loser.ConsumeLog(t.Context(), cursorKey, client.Key("input"), handle, end, client.WithBatchedCommits())
			require.ErrorIs(t, err, client.ErrCompareFailed)
			time.Sleep(time.Second)
			require.Equal(t, "winner", string(requireResult(c.admin.Get(t.Context(), outputKey)).Value))
			requireResult(client.ParseCursor(string(requireResult(c.admin.Get(t.Context(), cursorKey)).Value)))
		}
	})
}

func TestConsumerWithoutOperationsContinuesWhereItStopped(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		end, errStop := client.ThroughIndex(c.appendInput(20)), errors.New("stop")
		consume := func(ctx context.Context, lastValue string, stop func() error) (firstValue string) {
			require.Error(t, c.admin.ConsumeLog(ctx, "cursor", client.Key("input"),
				func(event client.Event) ([]client.Op, error) {
					if firstValue == "" {
						firstValue = string(event.Value)
					}
					if string(event.Value) == lastValue {
						return nil, stop()
					}
					if ctx != t.Context() {
						time.Sleep(time.Second)
					}
					return nil, nil
				}, end))
			return firstValue
		}
		fail := func() error { return errStop }
		require.Equal(t, "0", consume(t.Context(), "5", fail))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.Equal(t, "5", consume(ctx, "10", func() error {
			time.Sleep(time.Second)
			cancel() // like a crash, it prevents any further save
			return errStop
		}))
		require.Equal(t, "10", consume(t.Context(), "15", fail))
	})
}

func TestRestartedConsumerOmitsTheEventsBeforeAFutureStartTime(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		since := client.Since(time.Now().Add(10 * time.Second))
		var values []string
		consumeFor := func(duration time.Duration, options ...client.WatchOption) error {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			return c.admin.ConsumeLog(ctx, "cursor", client.Key("input"), func(event client.Event) ([]client.Op, error) {
				values = append(values, string(event.Value))
				return nil, nil
			}, options...)
		}
		require.NoError(t, consumeFor(time.Second, since, client.ThroughIndex(c.appendInput(1))))
		require.ErrorIs(t, consumeFor(time.Second, since), context.DeadlineExceeded)
		c.appendInput(2)
		require.ErrorIs(t, consumeFor(15*time.Second, since), context.DeadlineExceeded)
		require.Empty(t, values)

		// The start is stored now, so a later time omits nothing.
		end := client.ThroughIndex(c.appendInput(1))
		require.NoError(t, consumeFor(time.Second, client.Since(time.Now().Add(time.Hour)), end))
		require.Equal(t, []string{"0"}, values)
	})
}

func TestMemberTakesOverAnOwnerKeyWithNoLease(t *testing.T) {
	runScript(t, settings{VoterCount: 1}, nil, func(t *testing.T, c *cluster) {
		requireResult(c.admin.Put(t.Context(), "peerlog-group/copy/owners/3", nil))
		c.startGroupMember("member")
		stopInput := c.startGroupInput()
		time.Sleep(2 * time.Second)
		stopInput()
		c.requireCopiedOnce()
		c.requirePartitionShares(7)
	})
}

func TestMemberLeavesWhileItsReadNodeIsDownOrCutOff(t *testing.T) {
	extraMembers := []node.MemberSpec{describeNode("depot", membership.RoleFollower, "B")}
	runScript(t, settings{VoterCount: 1}, extraMembers, func(t *testing.T, c *cluster) {
		depot := c.listMachines(membership.RoleFollower)[0]
		c.startGroupMember("healthy")
		c.clientConfig.Node, c.clientConfig.NodeOnly = depot.name, true
		c.startGroupMember("bound")
		stopInput := c.startGroupInput()
		for _, startFault := range []func() (heal func()){
			func() func() { depot.kill(); return depot.restart },
			func() func() { return c.network.partition(getHosts(depot), getHosts(c.listVoters()...)) },
		} {
			time.Sleep(15 * time.Second)
			c.requirePartitionShares(4, 3)
			heal := startFault()
			time.Sleep(12 * time.Second)
			for range 10 {
				c.requirePartitionShares(7)
				time.Sleep(time.Second)
			}
			heal()
		}
		stopInput()
		c.requireCopiedOnce()
	})
}
