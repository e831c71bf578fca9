package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	episodeCount    = 3
	electionTimeout = 300 * time.Millisecond
)

// faultKind is one kind of fault. run injects it, waits, and heals it.
type faultKind struct {
	name string
	run  func(*fault)
}

// fault is one occurrence of a kind. It has its own goroutine and random source,
// so its choices do not depend on the timing of the others.
type fault struct {
	*cluster
	name   string
	random *rand.Rand
	// isAlone is set if the episode has no other fault, so that time limits apply.
	isAlone bool
}

// runSeed runs episodes of overlapping faults. Each ends with every node healed, current and compared.
func runSeed(t *testing.T, seed uint64, directory string) {
	fmt.Println("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := startCluster(t, random, directory, os.Stdout)
	defer func() {
		c.counters.add("simulated seconds", int(c.recorder.Now().Round(time.Second).Seconds()))
		fmt.Print(c.counters.format(countPrefix))
	}()
	if !c.verifyConvergence() {
		return
	}
	c.writeFiller(random, staticKeyFormat, c.settings.StaticBytes)
	w := startWorkload(c, forkRandom(random))
	first := selectFirstKind(seed)
	for range episodeCount {
		if c.runEpisode(random, drawEpisode(random, first)); t.Failed() {
			break
		}
		first = drawKind(random)
	}
	w.verify()
}

// selectFirstKind gives consecutive seeds consecutive kinds, so that a few seeds cover them all.
func selectFirstKind(seed uint64) faultKind {
	kinds := listFirstKinds()
	return kinds[seed%uint64(len(kinds))]
}

func listFirstKinds() []faultKind {
	return slices.DeleteFunc(slices.Concat(recoveryFaultKinds, faultKinds), func(kind faultKind) bool {
		return !strings.Contains(kind.name, *firstFault)
	})
}

func drawEpisode(random *rand.Rand, first faultKind) []faultKind {
	kinds := []faultKind{first}
	for range drawItem(random, 0, 0, 1, 2, 3, 6) {
		kinds = append(kinds, drawKind(random))
	}
	return kinds
}

// drawKind favours recoveryFaultKinds, whose defects need several of them in one episode.
func drawKind(random *rand.Rand) faultKind {
	return drawItem(random, drawItem(random, faultKinds, faultKinds, recoveryFaultKinds)...)
}

func (c *cluster) runEpisode(random *rand.Rand, kinds []faultKind) {
	c.logf("episode with a fault count of %d", len(kinds))
	defer c.startOperator()()
	var faults sync.WaitGroup
	for _, kind := range kinds {
		f := &fault{cluster: c, name: kind.name, random: forkRandom(random), isAlone: len(kinds) == 1}
		// The next fault often lands within the reaction to the last one.
		time.Sleep(drawDuration(random, drawItem(random, 50*time.Millisecond, 2*electionTimeout, 5*electionTimeout)))
		c.counters.add("faults", 1)
		faults.Go(func() {
			kind.run(f)
			f.logf("ended")
		})
	}
	faults.Wait()
	c.verifyProgressDuringOutage()
	if c.waitForPromisedQuorum() && c.verifyConvergence() {
		c.verifyRemovedVotersExit()
		c.resetTolerance()
	}
}

func (f *fault) logf(format string, arguments ...any) {
	f.cluster.logf("  %s: %s", f.name, fmt.Sprintf(format, arguments...))
}

func (f *fault) sleepUpTo(limit time.Duration) { time.Sleep(drawDuration(f.random, limit)) }

// drawFaultDuration returns less than an election takes, or up to more than the transport's
// 1.5 s of silence, the TTLs, and the 3 s for which unverified voters wait for absent ones.
func (f *fault) drawFaultDuration() time.Duration {
	return drawDuration(f.random, drawItem(f.random, electionTimeout/2, 3*electionTimeout, 2*time.Second, 5*time.Second))
}

func (f *fault) holdFault() { time.Sleep(f.drawFaultDuration()) }

func (f *fault) drawBool() bool { return f.random.IntN(2) == 0 }

// shuffle puts the leader first in half of its calls.
func (f *fault) shuffle(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	f.random.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	if index := slices.Index(machines, f.getLeader()); f.drawBool() && index >= 0 {
		machines[0], machines[index] = machines[index], machines[0]
	}
	return machines
}

// drawMachines returns between 1 and maxCount of machines.
func (f *fault) drawMachines(machines []*machine, maxCount int) []*machine {
	return f.shuffle(machines)[:1+f.random.IntN(min(maxCount, len(machines)))]
}

func (f *fault) getMinorityCount() int { return (len(f.listVoters()) - 1) / 2 }

func (f *fault) drawMinority() []*machine {
	return f.drawMachines(f.listVoters(), f.getMinorityCount())
}

// drawRoles returns the leader, and the other voters in a random order.
func (f *fault) drawRoles() (leader *machine, others []*machine) {
	leader = f.getLeader()
	return leader, f.shuffle(exclude(f.listVoters(), leader))
}

// drawSite returns the machines of one site: of the largest, in half of its calls.
func (f *fault) drawSite() []*machine {
	site := drawItem(f.random, "A", "A", "B", "C")
	return slices.DeleteFunc(f.listMachines(), func(m *machine) bool { return m.site != site })
}
