package consensus

import (
	"context"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount  = flag.Uint64("seed-count", 2, "number of seeds of TestRandomFaults")
	trialCount = flag.Int("trial-count", 6, "number of failovers in TestFailoverTime")
)

// TestRandomFaults applies faults that the system must survive. A seed fixes the
// schedule of faults, but not the goroutine schedule.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, []int{3, 5, 4, 7, 2}[seed%5], seed, func(c *testCluster) {
				startVoters(c.voters)
				c.waitUntilReadable(c.voters)
				c.runRandomFaults()
			})
		})
	}
}

func (c *testCluster) runRandomFaults() {
	c.history.isLoaded.Store(true)
	schedule := faultSchedule{testCluster: c, oldDisks: map[*testVoter]*vfs.MemFS{}}
	for range 30 {
		schedule.applyFault()
		time.Sleep(time.Duration(c.random.ExpFloat64() * float64(300*time.Millisecond)))
	}
	schedule.heal()
	c.verify()
}

type faultSchedule struct {
	*testCluster
	oldDisks map[*testVoter]*vfs.MemFS
	// damaged is the last voter that lost its disk. One loss at a time is survivable.
	damaged *testVoter
}

func (s *faultSchedule) heal() {
	s.network.Heal()
	for _, v := range s.voters {
		if v.process == nil {
			v.start()
		}
		v.isSyncStalled.Store(false)
	}
}

func (s *faultSchedule) applyFault() {
	v, other := s.voters[s.random.IntN(len(s.voters))], s.voters[s.random.IntN(len(s.voters))]
	if leader := findLeader(s.voters); leader != nil && s.random.IntN(3) == 0 {
		v = leader
	}
	choice := s.random.IntN(14)
	s.t.Logf("%s: fault %d on %s", time.Now().Format("04:05.000"), choice, v.name)
	if v.process == nil {
		v.start()
		return
	}
	switch choice {
	case 0:
		v.kill()
	case 1:
		s.cutPower(v)
	case 2:
		s.cutPower(s.getRunning()...)
		s.heal()
	case 3:
		s.isolate(v, other)
	case 4:
		s.network.SetBlocked(v.name, other.name, true)
	case 5:
		s.network.Reset(v.name)
	case 6:
		v.isSyncStalled.Store(true)
	case 7:
		node := v.node
		v.goroutines.Go(func() { _ = node.TransferLeadership(context.Background(), identity.Key{}) })
	case 8:
		s.oldDisks[v] = v.copyDisk()
	case 9, 10:
		s.loseDisk(v)
	default:
		s.heal()
	}
}

func (s *faultSchedule) cutPower(voters ...*testVoter) {
	for _, v := range voters {
		v.crash(s.random.IntN(100))
		v.markerFS = vfs.NewCrashableMem()
	}
}

func (s *faultSchedule) loseDisk(v *testVoter) {
	if s.damaged != nil && s.damaged != v && (s.damaged.process == nil || s.damaged.node.CheckReadable() != nil) {
		return
	}
	// An empty disk, or an old one that the marker exposes, counts toward no
	// quorum. With up to four voters a later power loss would then need an operator.
	isSmall := len(s.voters) <= 4
	if isSmall && s.oldDisks[v] == nil {
		return
	}
	s.damaged = v
	v.kill()
	if isSmall || s.random.IntN(2) == 0 {
		v.markerFS = vfs.NewCrashableMem()
	}
	if disk := s.oldDisks[v]; disk != nil {
		v.dataFS = disk.CrashClone(vfs.CrashCloneCfg{})
	} else {
		v.dataFS = vfs.NewCrashableMem()
	}
	v.start()
}
