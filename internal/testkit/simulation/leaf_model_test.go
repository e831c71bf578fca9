package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

var (
	firstModelSeed = flag.Uint64("model-seed", 1, "first seed of TestReplicasMatchModel")
	modelSeedCount = flag.Uint64("model-seed-count", 1, "number of seeds of TestReplicasMatchModel")
	modelDuration  = flag.Duration("model-duration", 8*time.Second, "simulated time of a seed of TestReplicasMatchModel")

	modelPrefixes = []string{"a/", "a/1/", "a/2/", "b/", "b\xff", "c/"}
)

type modelValue struct {
	checksum uint32
	modIndex uint64
	lease    client.LeaseID
}

// keyModel has the state after each log index of one sequential writer.
type keyModel struct {
	states    map[uint64]map[string]modelValue
	appended  map[uint64]string
	lastIndex uint64
}

func (m *keyModel) describeState(logIndex uint64, prefix string) (lines []string) {
	for _, key := range slices.Sorted(maps.Keys(m.states[logIndex])) {
		if value := m.states[logIndex][key]; strings.HasPrefix(key, prefix) {
			lines = append(lines, fmt.Sprintf("%q %d %x", key, value.modIndex, value.checksum))
		}
	}
	return lines
}

func (m *keyModel) describeEvents(afterIndex, throughIndex uint64, prefix string) (lines []string) {
	for logIndex := afterIndex + 1; logIndex <= throughIndex; logIndex++ {
		for key, value := range m.states[logIndex] {
			if value.modIndex == logIndex && strings.HasPrefix(key, prefix) {
				lines = append(lines, fmt.Sprintf("%d put %q %x", logIndex, key, value.checksum))
			}
		}
		for key := range m.states[logIndex-1] {
			if _, exists := m.states[logIndex][key]; !exists && strings.HasPrefix(key, prefix) {
				lines = append(lines, fmt.Sprintf("%d delete %q 0", logIndex, key))
			}
		}
		if topic, exists := m.appended[logIndex]; exists && strings.HasPrefix(topic, prefix) {
			lines = append(lines, fmt.Sprintf("%d append %q 0", logIndex, topic))
		}
	}
	slices.Sort(lines)
	return lines
}

func drawModelKey(random *rand.Rand) string {
	return fmt.Sprint(drawItem(random, modelPrefixes...), random.IntN(12))
}

func drawModelValue(random *rand.Rand) (value []byte) {
	for size := drawItem(random, 0, 8, 200, 5000, 17000, 70000, 150000); len(value) < size; {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64()>>drawItem(random, 0, 0, 56))
	}
	return value
}

func repeatUntilAcknowledged(t *testing.T, write func(context.Context) error) {
	assert.NoError(t, retryUntil(time.Minute, write))
}

// writeModelTransactions runs transactions, range deletes and revocations that cross the prefixes.
func (c *cluster) writeModelTransactions(ctx context.Context, random *rand.Rand, model *keyModel) {
	var lease client.LeaseID
	for sequence := 0; ctx.Err() == nil; sequence++ {
		id := client.RequestID(fmt.Sprint(sequence))
		next, logIndex := maps.Clone(model.states[model.lastIndex]), model.lastIndex+1
		var txn client.Txn
		topic := ""
		switch choice := random.IntN(40); {
		case lease == 0:
			repeatUntilAcknowledged(c.t, func(ctx context.Context) error {
				info, err := c.admin.GrantLease(ctx, time.Hour, id)
				lease = info.ID
				return err
			})
		case choice == 0:
			repeatUntilAcknowledged(c.t, func(ctx context.Context) error { return c.admin.RevokeLease(ctx, lease, id) })
			maps.DeleteFunc(next, func(_ string, value modelValue) bool { return value.lease == lease })
			lease = 0
		case choice == 1:
			start, end := drawModelKey(random), drawModelKey(random)
			txn.Then = []client.Op{client.OpDeleteRange(client.Between(start, end))}
			maps.DeleteFunc(next, func(key string, _ modelValue) bool { return key >= start && key < end })
		case choice < 6:
			topic = drawModelKey(random)
			txn.Then = []client.Op{client.OpAppend(topic, nil)}
		default:
			for range 1 + random.IntN(3) {
				key, value, attached := drawModelKey(random), drawModelValue(random), drawItem(random, 0, 0, lease)
				if next[key].modIndex != logIndex {
					txn.Then = append(txn.Then, client.OpPut(key, value).WithLease(attached))
					next[key] = modelValue{checksum: crc32.ChecksumIEEE(value), modIndex: logIndex, lease: attached}
				}
			}
		}
		if len(txn.Then) > 0 {
			repeatUntilAcknowledged(c.t, func(ctx context.Context) error {
				_, err := c.admin.Txn(ctx, txn, id)
				return err
			})
		}
		if topic != "" {
			model.appended[logIndex] = topic
		}
		if topic != "" || !maps.Equal(next, model.states[model.lastIndex]) {
			model.states[logIndex], model.lastIndex = next, logIndex
		}
	}
}

// recordModelChecks reads and watches on one node, and returns the comparisons to run once the model is complete.
func (c *cluster) recordModelChecks(
	ctx context.Context, random *rand.Rand, reader *siteClient, model *keyModel,
) (checks []func()) {
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 100*time.Millisecond)) {
		prefix := drawItem(random, modelPrefixes...)
		count, logIndex, err := reader.Count(ctx, client.Prefix(prefix), client.Local())
		if err != nil {
			continue
		}
		checks = append(checks, func() {
			assert.Len(c.t, model.describeState(logIndex, prefix), int(count), "count at %d", logIndex)
		})
		pastIndex := max(logIndex, 22) - uint64(random.IntN(20))
		if page, err := reader.List(ctx, client.Prefix(prefix), client.Local(), client.AtIndex(pastIndex)); err == nil {
			var actual []string
			for _, item := range page.KeyValues {
				actual = append(actual, fmt.Sprintf("%q %d %x", item.Key, item.ModIndex, crc32.ChecksumIEEE(item.Value)))
			}
			c.counters.add("model lists", 1)
			checks = append(checks, func() {
				assert.Equal(c.t, model.describeState(pastIndex, prefix), actual, "list at %d", pastIndex)
			})
		}
		watchCtx, cancel := context.WithTimeout(ctx, drawDuration(random, 2*time.Second))
		var actual []string
		throughIndex := pastIndex
		for batch, err := range reader.WatchBatches(watchCtx, client.Prefix(prefix), client.FromIndex(pastIndex+1),
			client.WithAppended(), client.WithPrevious(), client.WithProgress(50*time.Millisecond)) {
			if err != nil {
				break
			}
			for _, event := range batch.Events {
				valueChecksum := crc32.ChecksumIEEE(event.Value)
				actual = append(actual, fmt.Sprintf("%d %v %q %x", event.ModIndex, event.Type, event.Key, valueChecksum))
				if event.Previous != nil {
					logIndex, key, checksum := event.ModIndex-1, event.Key, crc32.ChecksumIEEE(event.Previous.Value)
					checks = append(checks, func() {
						assert.Equal(c.t, model.states[logIndex][key].checksum, checksum, "previous value of %q", key)
					})
				}
			}
			throughIndex = batch.LogIndex
		}
		cancel()
		slices.Sort(actual)
		c.counters.add("model events", len(actual))
		checks = append(checks, func() {
			assert.Equal(c.t, model.describeEvents(pastIndex, throughIndex, prefix), actual,
				"watch of %q after %d through %d", prefix, pastIndex, throughIndex)
		})
	}
	return checks
}

// injectModelFaults changes the leaf's prefixes, and interrupts the transfers that follow.
func (c *cluster) injectModelFaults(ctx context.Context, random *rand.Rand) {
	leaf := c.listMachines(membership.RoleLeaf)[0]
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, time.Second)) {
		target := drawItem(random, c.listMachines(membership.RoleLeaf, membership.RoleFollower)...)
		switch random.IntN(7) {
		case 0, 1:
			updated := leaf.member
			updated.Read = drawItem(random, []client.Prefixes{{"a/"}, {"a/1/", "b"}, {""}, {"a/2/", "a/1/", "c/"}}...)
			_, err := c.admin.ChangeMembers(ctx, client.MemberChange{Update: []client.Member{updated}})
			if err != nil && !errors.Is(err, ctx.Err()) {
				c.logf("change of prefixes: %v", err)
			}
		case 2:
			heal := c.network.isolate(target.host)
			time.Sleep(drawDuration(random, 4*time.Second))
			heal()
		case 3:
			heal := c.network.impose(c.network.listHosts(), []*host{target.host}, conditions{throttleCount: 1})
			time.AfterFunc(drawDuration(random, 4*time.Second), heal)
		case 4:
			target.cutPower()
			time.Sleep(drawDuration(random, 2*time.Second))
			target.restart()
		default:
			target = drawItem(random, target, target, c.getLeader())
			target.kill()
			time.Sleep(drawDuration(random, time.Second))
			target.restart()
		}
	}
}

func TestReplicasMatchModel(t *testing.T) {
	leaf := describeNode("leaf", membership.RoleLeaf, "B")
	leaf.Member.Read = membership.Prefixes{"a/"}
	specs := []node.MemberSpec{
		leaf,
		describeNode("follower-1", membership.RoleFollower, "B"),
		describeNode("follower-2", membership.RoleFollower, "B"),
	}
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			chosen := settings{VoterCount: 3, RetentionBytes: drawItem[int64](random, 1<<20, 2<<20, 8<<20)}
			runScript(t, chosen, specs, func(t *testing.T, c *cluster) {
				logIndex, err := c.admin.GetLogIndex(t.Context())
				require.NoError(t, err)
				model := &keyModel{
					states:    map[uint64]map[string]modelValue{logIndex: {}},
					appended:  map[uint64]string{},
					lastIndex: logIndex,
				}
				ctx, cancel := context.WithTimeout(t.Context(), *modelDuration)
				defer cancel()
				var workers sync.WaitGroup
				writeRandom, faultRandom := forkRandom(random), forkRandom(random)
				workers.Go(func() { c.writeModelTransactions(ctx, writeRandom, model) })
				workers.Go(func() { c.injectModelFaults(ctx, faultRandom) })
				names := []string{"leaf", "leaf", "follower-1", "follower-2"}
				checks := make([][]func(), len(names))
				for index, name := range names {
					config, readRandom := c.clientConfig, forkRandom(random)
					config.Node, config.NodeOnly = name, index != 0
					reader := c.openClient(fmt.Sprint("reader-", index), observerSite, config)
					workers.Go(func() { checks[index] = c.recordModelChecks(ctx, readRandom, reader, model) })
				}
				workers.Wait()
				time.Sleep(4 * time.Second) // the last throttle ends
				for _, check := range slices.Concat(checks...) {
					check()
				}
				require.Positive(t, c.counters.add("model lists", 0))
				require.Positive(t, c.counters.add("model events", 0))
				t.Logf("%d log indexes, %d lists, %d events, %d snapshot installs", model.lastIndex,
					c.counters.add("model lists", 0), c.counters.add("model events", 0),
					c.counters.add("snapshot installs", 0))
			})
		})
	}
}
