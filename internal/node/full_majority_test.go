package node

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

const (
	fullVoterCount     = 4
	fullVoterDiskBytes = 24 << 20
)

// fullMajority is a cluster of seven voters, of which four have small disks. So every quorum needs one of the four.
type fullMajority struct {
	*testCluster
	smallDisks limitedDisks
}

// runFullMajority calls test once the log above the floor has filled the small disks, and the leader refuses puts.
func runFullMajority(t *testing.T, fullError error, test func(*fullMajority)) {
	writerKey := identity.GeneratePrivateKey().Public()
	specs := []MemberSpec{{Member: membership.Member{Name: "writer", Key: writerKey, Role: membership.RoleClient}}}
	for number := 4; number <= 7; number++ {
		name := fmt.Sprint("voter-", number)
		addresses := []string{name + ":7000"}
		specs = append(specs, MemberSpec{
			Member: membership.Member{Name: name, Role: membership.RoleVoter, Addresses: addresses},
			Config: Config{
				ListenAddress: addresses[0], AdvertiseAddresses: addresses, MarkerFile: filepath.Join(t.TempDir(), "marker"),
			},
		})
	}
	m := &fullMajority{}
	prepare := func(index int, v *testVoter) {
		if index >= fullVoterCount {
			v.dataFS = storetest.NewLimitedDisk(v.dataFS, 256<<20, syscall.ENOSPC)
			return
		}
		m.smallDisks = append(m.smallDisks, storetest.NewLimitedDisk(v.dataFS, fullVoterDiskBytes, fullError))
		v.dataFS = m.smallDisks[index]
	}
	runPreparedCluster(t, prepare, func(t *testing.T, c *testCluster) {
		m.testCluster = c
		c.waitForCompleteVoters(c.voters)
		c.setRetention(1 << 30)
		for number := range putsPerMiB { // cleaning must copy these values before it frees the oldest segments
			require.NoError(t, c.putRandom(fmt.Sprint("live/", number)))
		}
		require.NoError(t, c.putRandom("deleted"))
		var err error
		for err == nil {
			err = c.putRandom("position")
		}
		require.ErrorContains(t, err, "peerlog retention set")
		test(m)
	}, specs...)
}

// fillDisks takes the free space of the small disks fillCount times, as a program that retries its writes would.
func (m *fullMajority) fillDisks(fillCount int) {
	for range fillCount {
		for _, disk := range m.smallDisks {
			disk.FillUp()
		}
		time.Sleep(time.Second)
	}
}

// restartVoters stops all voters before it starts any, so it includes an election.
func (m *fullMajority) restartVoters(whileStopped func()) {
	for _, v := range m.voters {
		require.NoError(m.t, v.stop())
	}
	whileStopped()
	for _, v := range m.voters {
		m.start(v)
	}
}

// commit repeats request while a voter reopens its storage or the leader changes.
func (m *fullMajority) commit(request *protocol.Request) {
	m.t.Helper()
	var err error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		leader := m.waitForStatus(m.voters, func(status Status) bool { return status.IsLeader })
		if _, err = m.execute(leader, request); err == nil {
			return
		}
	}
	require.NoError(m.t, err)
}

// requireRecovery commits a delete, a member change and a lower retention, after which puts must resume.
func (m *fullMajority) requireRecovery() {
	deletion := protocol.Operation{Kind: protocol.OperationDelete, KeyRange: protocol.KeyRange{Key: []byte("deleted")}}
	m.commit(makeTxn(deletion))
	m.commit(&protocol.Request{
		Kind: protocol.KindChangeMembers, MemberChange: &protocol.MemberChange{Remove: []string{"writer"}},
	})
	for _, v := range m.voters {
		m.waitForStatus([]*testVoter{v}, func(status Status) bool { return status.OldestLogIndex == 2 })
	}
	m.commit(&protocol.Request{Kind: protocol.KindSetRetention, Index: 4 << 20})
	time.Sleep(15 * time.Second)
	m.overwrite(8)
	m.waitForCompleteVoters(m.voters)
	for _, v := range m.voters {
		require.Len(m.t, m.readModIndexes(v), putsPerMiB+1, v.name)
	}
}

// The other voters commit puts that the small one cannot store. Those must not take the space of its reserve file.
func TestFullVoterWithLiveValuesInItsOldestSegmentsRecoversByALowerRetention(t *testing.T) {
	runOnDisks(t, [3]int64{256 << 20, 256 << 20, 16 << 20}, func(t *testing.T, c *testCluster, disks limitedDisks) {
		c.setRetention(64 << 20)
		const keyCount = 256
		for number := range keyCount { // small values leave no unused space in a segment
			put := makePut("live/%d", number)
			put.Value = make([]byte, 8<<10)
			_, _ = rand.Read(put.Value) // never fails
			c.mustExecute(c.waitForLeader(c.voters), makeTxn(put))
		}
		c.overwrite(24)
		time.Sleep(10 * time.Second)
		disks[2].FillUp() // the rest is too small for a segment, but can suffice for one pass of cleaning
		time.Sleep(10 * time.Second)
		require.Contains(t, c.voters[2].readLog(), "no space left on device")
		c.mustExecute(c.waitForLeader(c.voters[:2]), &protocol.Request{Kind: protocol.KindSetRetention, Index: 4 << 20})
		c.overwrite(1)
		c.waitForCompleteVoters(c.voters)
		require.Len(t, c.readModIndexes(c.voters[2]), keyCount+1)
	})
}

func TestFourFullVotersOfSevenRecoverByALowerRetention(t *testing.T) {
	faults := map[string]func(*fullMajority){
		"only the log fills the disks": func(m *fullMajority) { m.restartVoters(func() {}) },
		"one fill":                     func(m *fullMajority) { m.fillDisks(1) },
		"repeated fills":               func(m *fullMajority) { m.fillDisks(10) },
		"fill while stopped":           func(m *fullMajority) { m.restartVoters(func() { m.fillDisks(1) }) },
		"repeated fills around a restart": func(m *fullMajority) {
			m.fillDisks(5)
			m.restartVoters(func() { m.fillDisks(1) })
			m.fillDisks(10)
		},
	}
	for name, injectFault := range faults {
		if race.IsEnabled && name != "one fill" {
			continue // each takes over a minute with the race detector, and they run the same goroutines
		}
		t.Run(name, func(t *testing.T) {
			runFullMajority(t, syscall.ENOSPC, func(m *fullMajority) {
				injectFault(m)
				m.requireRecovery()
			})
		})
	}
	t.Run("quota", func(t *testing.T) {
		runFullMajority(t, syscall.EDQUOT, func(m *fullMajority) {
			m.restartVoters(func() {})
			m.requireRecovery()
		})
	})
}
