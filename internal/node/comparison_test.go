package node

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// firstPassDuration covers the delay of the first pass, and its checks of both key spaces.
const firstPassDuration = 130 * time.Second

func (c *testCluster) openLog(v *testVoter) *wal.Log {
	directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
	log, err := wal.Open(wal.Options{FS: v.dataFS, Directory: directory.GetLogPath()})
	require.NoError(c.t, err)
	return log
}

// writeDifferently puts "key" while v is down, and gives v that entry after alter, with valid checksums.
// It returns with every voter stopped.
func (c *testCluster) writeDifferently(v *testVoter, alter func(*record.Batch)) {
	c.waitForLeader(c.voters)
	require.NoError(c.t, v.stop())
	leader := c.waitForLeader(c.listOthers(v))
	put := makePut("key")
	put.Value = []byte("right")
	c.mustExecute(leader, makeTxn(put))
	for _, other := range c.listOthers(v) {
		require.NoError(c.t, other.stop())
	}
	source, target := c.openLog(leader), c.openLog(v)
	targetIndex, _ := target.Last()
	sourceIndex, term := source.Last()
	entries, err := source.Read(targetIndex+1, sourceIndex, 1<<20)
	require.NoError(c.t, err)
	for index, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		batch, err := record.Decode(entry.Data)
		require.NoError(c.t, err)
		if batch.LastLogIndex > batch.BaseLogIndex {
			alter(batch)
			entries[index].Data = batch.Encode()
		}
	}
	state := target.HardState()
	state.Term = max(state.Term, term)
	require.NoError(c.t, target.Append(entries, state))
	require.NoError(c.t, target.Sync())
	require.NoError(c.t, target.Close())
	require.NoError(c.t, source.Close())
}

func alterUserValue(batch *record.Batch) {
	index := slices.IndexFunc(batch.Changes, func(change record.Change) bool { return change.Kind == record.KindPut })
	batch.Changes[index].Value = []byte("wrong")
}

func (c *testCluster) readValue(v *testVoter) string {
	get := protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.KeyRange{Key: []byte("key")}}
	return string(c.mustExecute(v, makeTxn(get)).Txn.Results[0].KeyValues[0].Value)
}

func TestReplicaThatDiffersFromTheMajorityIsRepaired(t *testing.T) {
	alterations := map[string]func(*record.Batch){
		"user keys": alterUserValue,
		"members or system keys": func(batch *record.Batch) {
			extra := record.Change{Kind: record.KindSystemPut, KeyValue: record.KeyValue{Key: []byte("~extra")}}
			batch.Changes = append(batch.Changes, extra)
		},
	}
	for space, alter := range alterations {
		t.Run(space, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				different := c.voters[0]
				c.writeDifferently(different, alter)
				for _, v := range c.voters {
					c.start(v)
				}
				time.Sleep(firstPassDuration)
				c.waitForLeader(c.voters)
				require.Regexp(t, "data is damaged; replacing it.*the "+space+" differ", different.readLog())
				require.Equal(t, "right", c.readValue(different))
				for _, v := range c.listOthers(different) {
					require.NotContains(t, v.readLog(), "data is damaged")
				}
			})
		})
	}
}

func TestDifferenceWithoutAMajorityRepairsNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.writeDifferently(c.voters[0], alterUserValue)
		running := c.voters[:2]
		for _, v := range running {
			c.start(v)
		}
		time.Sleep(firstPassDuration)
		for _, v := range running {
			require.Contains(t, v.readLog(), "no majority decides")
			require.NotContains(t, v.readLog(), "data is damaged")
		}
	})
}

// startUncompared starts v as after the loading of value files without block checksums.
func (c *testCluster) startUncompared(v *testVoter) {
	directory := &DataDirectory{fs: v.dataFS, path: v.config.DataDirectory}
	require.NoError(c.t, disk.ReplaceFile(v.dataFS, directory.join(replicaName, "uncompared"), nil))
	c.start(v)
}

func TestUncomparedVotersServeNothingUntilAMajorityMatches(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.writeDifferently(c.voters[0], alterUserValue)
		running := c.voters[:2]
		for _, v := range running {
			c.startUncompared(v)
		}
		c.waitForStatus(running, func(status Status) bool { return status.IsLeader })
		time.Sleep(5 * time.Second)
		get := protocol.Operation{Kind: protocol.OperationRange, KeyRange: protocol.KeyRange{Key: []byte("key")}}
		for _, v := range running {
			_, err := c.execute(v, makeTxn(get))
			require.ErrorContains(t, err, "have yet to match")
			_, err = c.execute(v, makeTxn(get, makePut("other")))
			require.Error(t, err, "a write can return a value too")
		}

		c.startUncompared(c.voters[2])
		time.Sleep(10 * time.Second) // less than the delay of the leader's first regular pass
		for _, v := range c.voters {
			require.Equal(t, "right", c.readValue(v))
			require.Equal(t, v == c.voters[0], strings.Contains(v.readLog(), "data is damaged"))
		}
	})
}
