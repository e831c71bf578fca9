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
	// reducesRedundancy marks the loss of a voter's data and a change of the voters. An
	// episode has at most one such fault, so that docs/recovery.md promises its survival.
	reducesRedundancy bool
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
		if c.runEpisode(random, c.drawEpisode(random, first)); t.Failed() {
			break
		}
		first = c.drawKind(random, nil)
	}
	w.verify()
}

// selectFirstKind gives consecutive seeds consecutive kinds, so that a few seeds cover them all.
func selectFirstKind(seed uint64) faultKind {
	kinds := listFirstKinds()
	return kinds[seed%uint64(len(kinds))]
}

func listFirstKinds() []faultKind {
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !strings.Contains(kind.name, *firstFault) })
}

// drawKind returns a kind that may join those of an episode.
func (c *cluster) drawKind(random *rand.Rand, episode []faultKind) faultKind {
	// Damage may be found only in a later episode.
	isDamaged := slices.ContainsFunc(c.listVoters(), func(m *machine) bool { return m.isDamaged.Load() })
	if isDamaged || slices.ContainsFunc(episode, reducesRedundancy) {
		return drawItem(random, slices.DeleteFunc(slices.Clone(faultKinds), reducesRedundancy)...)
	}
	return drawItem(random, faultKinds...)
}

func reducesRedundancy(kind faultKind) bool { return kind.reducesRedundancy }

func (c *cluster) drawEpisode(random *rand.Rand, first faultKind) []faultKind {
	kinds := []faultKind{first}
	for range drawItem(random, 0, 0, 1, 2, 3, 6) {
		kinds = append(kinds, c.drawKind(random, kinds))
	}
	// With three voters, one lost disk and one reboot need an operator.
	if index := slices.IndexFunc(kinds, reducesRedundancy); index >= 0 && c.settings.VoterCount == 3 {
		return kinds[:max(index, 1)]
	}
	return kinds
}

func (c *cluster) runEpisode(random *rand.Rand, kinds []faultKind) {
	c.logf("episode with a fault count of %d", len(kinds))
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
	c.verifyConvergence()
}

func (f *fault) logf(format string, arguments ...any) {
	f.cluster.logf("  %s: %s", f.name, fmt.Sprintf(format, arguments...))
}

func (f *fault) sleepUpTo(limit time.Duration) { time.Sleep(drawDuration(f.random, limit)) }

// drawFaultDuration returns less than an election takes, or up to more than the transport's
// 1.5 s of silence, the TTLs, and the 3 s for which a joint recovery waits for absent voters.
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

func (f *fault) getMinorityCount() int { return f.settings.VoterCount / 2 }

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
