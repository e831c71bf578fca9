package node

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
)

// limitDisks restarts each voter on a disk of its size in sizes, with a retention that the smallest one allows.
func (c *testCluster) limitDisks(fullError error, sizes ...int64) (disks []*storetest.LimitedDisk) {
	c.setRetention(slices.Min(sizes) / 4)
	for index, v := range c.voters {
		require.NoError(c.t, v.stop())
		disks = append(disks, storetest.NewLimitedDisk(v.dataFS, sizes[index], fullError))
		v.dataFS = disks[index]
		c.start(v)
		c.waitForLeader(c.voters)
	}
	return disks
}

func (c *testCluster) setRetention(byteCount int64) {
	c.t.Helper()
	c.mustExecute(c.waitForLeader(c.voters), &protocol.Request{Kind: protocol.KindSetRetention, Index: uint64(byteCount)})
}

// putRandom puts 128 KiB, and retries while the refusal is temporary.
func (c *testCluster) putRandom(key string) (err error) {
	put := makePut("%s", key)
	put.Value = make([]byte, 128<<10)
	_, _ = rand.Read(put.Value) // never fails
	for range 100 {
		leader := c.waitForStatus(c.voters, func(status Status) bool { return status.IsLeader })
		if _, err = c.execute(leader, makeTxn(put)); err == nil || protocol.GetCode(err) == protocol.CodeQuotaExceeded {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func TestFullVotersRefusePutsAndFreeThemselves(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const smallBytes = 16 << 20
		disks := c.limitDisks(syscall.ENOSPC, smallBytes, smallBytes, smallBytes*4)
		c.setRetention(smallBytes / 8)
		leader := c.waitForLeader(c.voters)
		// The leader must refuse for the sake of the others.
		if leader != c.voters[2] {
			c.mustExecute(leader, &protocol.Request{Kind: protocol.KindTransferLeader, Name: c.voters[2].name})
		}
		var err error
		keyCount := 0
		for ; err == nil; keyCount++ {
			err = c.putRandom(fmt.Sprint("key/", keyCount))
		}
		require.ErrorContains(t, err, "is nearly full")
		require.Greater(t, keyCount*128<<10, smallBytes/2)

		deletion := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.NewPrefixRange([]byte("key/"))}
		c.mustExecute(c.waitForLeader(c.voters), makeTxn(deletion))
		time.Sleep(5 * time.Second)
		for number := range keyCount / 2 {
			require.NoError(t, c.putRandom(fmt.Sprint("other/", number)))
		}
		for _, disk := range disks {
			require.Zero(t, disk.RefusalCount.Load())
		}
	})
}

func TestVotersThatExceedADiskQuotaFreeTheirLogsOnceTheRetentionFits(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const quotaBytes = 24 << 20
		disks := c.limitDisks(syscall.EDQUOT, quotaBytes, quotaBytes, quotaBytes)
		c.setRetention(2 * quotaBytes)
		var err error
		for err == nil {
			err = c.putRandom("key")
		}
		require.ErrorContains(t, err, "is nearly full")
		require.Positive(t, disks[0].RefusalCount.Load())

		c.setRetention(quotaBytes / 2)
		time.Sleep(5 * time.Second)
		for range 3 * quotaBytes / (2 * 128 << 10) {
			require.NoError(t, c.putRandom("key"))
		}
		c.waitForLeader(c.voters)
	})
}

func TestLeafFilledByItsOwnKeysRecoversOnceTheyFit(t *testing.T) {
	const diskBytes, keyCount, keptCount = 6 << 20, 54, 18
	for _, fullError := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		t.Run(fullError.Error(), func(t *testing.T) {
			addresses := []string{"leaf:7000"}
			spec := MemberSpec{
				Member: membership.Member{Name: "leaf", Role: membership.RoleLeaf, Read: []string{"key/"}, Addresses: addresses},
				Config: Config{
					ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
				},
			}
			runCluster(t, func(t *testing.T, c *testCluster) {
				member, leafDisk := c.members.FindByName("leaf"), storetest.NewLimitedDisk(vfs.NewMem(), diskBytes, fullError)
				config, err := LoadConfig(GetConfigPath(c.directory, member))
				require.NoError(t, err)
				leaf := &testVoter{name: member.Name, key: member.Key, config: config, dataFS: leafDisk, markerFS: vfs.NewMem()}
				c.start(leaf)
				c.client.SetMembers(c.members)
				c.waitForStatus([]*testVoter{leaf}, func(status Status) bool { return status.IsReady })
				getKey := func(number int) string { return fmt.Sprintf("key/%03d", number) }
				for number := range keyCount {
					require.NoError(t, c.putRandom(getKey(number)))
				}
				countDiscards := func() int { return strings.Count(leaf.readLog(), "discarding the data") }

				time.Sleep(40 * time.Second)
				c.waitForStatus([]*testVoter{leaf}, func(status Status) bool {
					return status.IsReady && status.Feed.State == "disk_full"
				})
				require.Zero(t, countDiscards(), "the keys do not fit yet")

				keys := protocol.KeyRange{Key: []byte(getKey(keptCount)), End: []byte(getKey(keyCount))}
				leader := c.waitForLeader(c.voters)
				c.mustExecute(leader, makeTxn(protocol.Operation{Kind: protocol.OperationDelete, KeyRange: keys}))
				c.waitForStatus([]*testVoter{leaf}, func(status Status) bool {
					return status.IsReady && status.Feed.State == "live" && status.LogIndex == keyCount+2
				})
				require.Equal(t, 1, countDiscards())
				list := makeTxn(protocol.Operation{
					Kind: protocol.OperationRange, KeyRange: protocol.NewPrefixRange([]byte("key/")),
					Range: &protocol.RangeOptions{KeysOnly: true},
				})
				expected := c.mustExecute(leader, list).Txn.Results[0].KeyValues
				require.Len(t, expected, keptCount)
				require.Equal(t, expected, c.mustExecute(leaf, list).Txn.Results[0].KeyValues)
			}, spec)
		})
	}
}
