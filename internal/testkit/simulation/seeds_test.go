package simulation

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/testkit/race"
	"github.com/delvane/peerlog/internal/testkit/testprocess"
)

const (
	// seedTimeout is real time. It ends a run whose fake time has stopped.
	seedTimeout = 5 * time.Minute
	// These mark the lines of a run's output that are not part of its schedule.
	nodeLogPrefix = "  | "
	countPrefix   = "count "
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount  = flag.Uint64("seed-count", getDefaultSeedCount(), "number of seeds of TestSeeds")
	firstFault = flag.String("fault", "", "begin each schedule with a fault whose name contains this text")
	singleSeed = flag.Uint64("seed", 0, "run only this seed, in this process, and print the logs of its nodes")
)

// getDefaultSeedCount keeps the duration about the same on a machine with few cores.
func getDefaultSeedCount() uint64 {
	if race.IsEnabled {
		return 2
	}
	return uint64(min(4*runtime.GOMAXPROCS(0), 32))
}

func TestMain(m *testing.M) {
	// A test in fake time keeps about one core busy, and only one with the race detector.
	if testprocess.IsWholePackage() && *singleSeed == 0 {
		os.Exit(testprocess.RunEach(runtime.GOMAXPROCS(0)))
	}
	race.SerializeGoroutines()
	m.Run()
}

// TestSeeds gives each seed a process, so that a panic or a hang names its seed and spares the others.
func TestSeeds(t *testing.T) {
	require.NotEmpty(t, listFirstKinds(), "no fault has %q in its name", *firstFault)
	if *singleSeed != 0 {
		directory := t.TempDir()
		synctest.Test(t, func(t *testing.T) { runSeed(t, *singleSeed, directory) })
		return
	}
	require.Positive(t, *firstSeed, "-first-seed")
	var totals counters
	var runs errgroup.Group // unlike t.Parallel, it starts the seeds in order and honours -failfast
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runs.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeedProcess(t, seed, &totals) })
			return nil
		})
	}
	_ = runs.Wait()
	t.Logf("totals:\n%s", totals.format(""))
}

func runSeedProcess(t *testing.T, seed uint64, totals *counters) {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "-test.run=^TestSeeds$", fmt.Sprint("-test.timeout=", seedTimeout), fmt.Sprint("-seed=", seed), "-fault="+*firstFault)
	// Few goroutines are runnable at one fake instant, so more threads only add wake-ups.
	// The post-quantum key exchange would take about a tenth of the CPU time.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GODEBUG=tlsmlkem=0")
	output, err := command.CombinedOutput()
	var schedule strings.Builder
	for line := range strings.Lines(string(output)) {
		var name string
		var count int
		if _, err := fmt.Sscanf(line, countPrefix+"%d %q", &count, &name); err == nil {
			totals.add(name, count)
		} else if !strings.HasPrefix(line, nodeLogPrefix) {
			schedule.WriteString(line)
		}
	}
	if err == nil {
		totals.add("seeds passed", 1)
		return
	}
	t.Errorf("seed %d: %v\n%s\nRepeat it with -seed %d; -artifacts keeps the logs of the nodes.", seed, err, &schedule, seed)
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), fmt.Sprintf("seed-%d.log", seed)), output, 0o600))
}

// counters records how much a run exercised. It is safe for concurrent use.
type counters struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *counters) add(name string, count int) (total int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.counts[name] += count
	return c.counts[name]
}

func (c *counters) format(linePrefix string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Fprintf(&text, "%s%9d %q\n", linePrefix, c.counts[name], name)
	}
	return text.String()
}
