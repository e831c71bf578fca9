// Command history checks peerlog's promises as a black box, with real processes, network namespaces and file systems.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Options holds the flags.
type Options struct {
	Binary, Directory, HistoryFile string
	Faults, Features               string
	Seed                           uint64

	LogLevel, VoterSettings, ReplicaSettings, SubscriberSettings string
	RetentionMiB, DiskMiB, NATVoterCount                         int
	HasWAN, ForwardsAppends                                      bool

	Duration, PhaseDuration, FaultInterval, StallLimit, RecoveryLimit time.Duration
	WriteRate, VoterPercent, IntervalFactor                           int
	RunsSelfTest, KeepsHistory, IsSerial, IsVerbose, hasRoaming       bool
}

// isolationVariable holds the parent's network namespace in the child process that runs the test.
const isolationVariable = "HISTORY_CHECKER_PARENT_NAMESPACE"

func mustSucceed(err error) {
	if err != nil {
		fmt.Printf("%s\nERROR harness failure: %s\n", debug.Stack(), strings.ReplaceAll(err.Error(), "\n", " "))
		os.Exit(2)
	}
}

func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

// sleepContext returns false if ctx ends first.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func parseOptions() *Options {
	o := new(Options)
	flag.StringVar(&o.Binary, "binary", "peerlog", "path of the peerlog executable")
	flag.StringVar(&o.Directory, "directory", "",
		"output directory, which must not exist (default history-SEED-PID in the system temp directory)")
	flag.Uint64Var(&o.Seed, "seed", 1, "seed of the fault schedule")
	flag.DurationVar(&o.Duration, "duration", 2*time.Minute, "duration of the scenario")
	flag.StringVar(&o.Faults, "faults", "all",
		"comma-separated faults or groups (process, disk, network, roaming, membership, grants, requests, fleet, all, "+
			"none); -NAME excludes: "+strings.Join(slices.Sorted(maps.Keys(faultKinds)), ", "))
	flag.StringVar(&o.Features, "features", "",
		"comma-separated: feed-servers, standbys, outbox, groups, jobs; or feed-servers, recover")
	flag.DurationVar(&o.PhaseDuration, "phase", 30*time.Second, "duration of the faults between two recovery checks")
	flag.DurationVar(&o.FaultInterval, "fault-interval", time.Second, "mean time between the starts of two faults")
	flag.DurationVar(&o.StallLimit, "stall-limit", 10*time.Second, "longest accepted write gap of a healthy majority")
	flag.DurationVar(&o.RecoveryLimit, "recovery-limit", 40*time.Second,
		"longest accepted recovery of a node, client or watch after the last fault")
	flag.IntVar(&o.WriteRate, "rate", 1500, "bulk writes per second, besides about 800 other writes")
	flag.IntVar(&o.IntervalFactor, "interval-factor", 1,
		"multiplies the intervals between the other requests, for a machine with few cores")
	flag.IntVar(&o.RetentionMiB, "retention-mib", 32, "retention_bytes of every node")
	flag.IntVar(&o.DiskMiB, "disk-mib", 500, "size of each node's file system")
	flag.IntVar(&o.NATVoterCount, "nat-voters", 0, "number of founding voters behind NAT")
	flag.IntVar(&o.VoterPercent, "voter-percent", 60, "share of the single-node faults that hit a voter")
	flag.BoolVar(&o.HasWAN, "wan", false, "three sites with round trips of 20, 30 and 45 ms")
	flag.BoolVar(&o.ForwardsAppends, "forward-appends", false, "set forward_appends on the voters")
	flag.StringVar(&o.LogLevel, "log-level", "info", "log_level of every node")
	flag.BoolVar(&o.RunsSelfTest, "self-test", false,
		"also alter the history in each way of mutation.go, and require the checker to reject it")
	flag.BoolVar(&o.KeepsHistory, "keep-history", false, "save history.gob after a clean run too")
	flag.StringVar(&o.HistoryFile, "check", "", "check this history.gob instead of running a cluster")
	flag.BoolVar(&o.IsVerbose, "verbose", false,
		"print the counts of error messages, and up to 20 examples of each violation")
	flag.BoolVar(&o.IsSerial, "serial", false,
		"run one fault at a time, and also check availability; use it with -faults "+
			"kill,term,pause,move-leader,roam,partition")
	flag.StringVar(&o.VoterSettings, "voter-settings", "",
		"further lines of each voter's node.toml, separated by semicolons")
	flag.StringVar(&o.ReplicaSettings, "replica-settings", "", "the same for each voter, follower and leaf")
	flag.StringVar(&o.SubscriberSettings, "subscriber-settings", "", "the same for each follower and leaf")
	flag.Parse()
	if o.Directory == "" {
		o.Directory = filepath.Join(os.TempDir(), fmt.Sprintf("history-%d-%d", o.Seed, os.Getpid()))
	}
	o.Binary, o.Directory = mustGet(filepath.Abs(o.Binary)), mustGet(filepath.Abs(o.Directory))
	return o
}

func (o *Options) hasFeature(name string) bool {
	return slices.Contains(strings.Split(o.Features, ","), name)
}

func main() {
	if argument := os.Getenv(workerVariable); argument != "" {
		runWorkerProcess(argument)
		return
	}
	options := parseOptions()
	if options.HistoryFile != "" {
		os.Exit(reportHistory(options, loadHistory(options.HistoryFile)))
	}
	if os.Getenv(isolationVariable) == "" {
		os.Exit(runInNewNamespaces(options))
	}
	if os.Getenv(isolationVariable) == mustGet(os.Readlink("/proc/self/ns/net")) {
		mustSucceed(errors.New("the process is still in its parent's network namespace"))
	}
	debug.SetGCPercent(150)
	routerNamespace = Namespace{mustGet(os.Open("/proc/self/ns/net"))}
	os.Exit(reportHistory(options, runTest(options)))
}

// runInNewNamespaces runs this executable again in new network and mount namespaces, so that no link, rule or mount
// outlives it.
func runInNewNamespaces(options *Options) int {
	runtime.LockOSThread()
	mustSucceed(os.MkdirAll(filepath.Dir(options.Directory), 0o755))
	mustSucceed(os.Mkdir(options.Directory, 0o755))
	command := exec.Command(mustGet(os.Executable()), append([]string{"-directory", options.Directory}, os.Args[1:]...)...)
	command.Env = append(os.Environ(), isolationVariable+"="+mustGet(os.Readlink("/proc/self/ns/net")))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		Pdeathsig: syscall.SIGKILL}
	mustSucceed(command.Start())
	_ = command.Wait() // the exit code is returned
	for _, name := range []string{"nodes", "markers", "keys", "backups"} {
		mustSucceed(os.RemoveAll(filepath.Join(options.Directory, name)))
	}
	return command.ProcessState.ExitCode()
}

func runTest(options *Options) *History {
	faultNames := mustGet(parseFaultSet(options.Faults))
	options.hasRoaming = slices.Contains(faultNames, "roam")
	recorder := newRecorder(filepath.Join(options.Directory, "events.log"))
	recorder.history.RetentionBytes, recorder.history.IsSerial = options.RetentionMiB<<20, options.IsSerial
	recorder.logEvent("options %+v", *options)
	cluster := startCluster(options, recorder)
	for _, node := range cluster.listNodes(nil) {
		recorder.logEvent("%s has key %.8s and subnet %s", node.Name, node.member.Key, node.getSubnet())
	}
	start, runFaults := startWorkload, func(injector *Injector, names []string) bool {
		return injector.runRandomFaults(names, options.Seed, options.Duration)
	}
	if options.hasFeature("recover") {
		start, runFaults = startLedgerWorkload, (*Injector).runRecoveries
	}
	workload, isRecovered := start(cluster), false
	injector := &Injector{cluster: cluster, workload: workload, recorder: recorder}
	injector.voterCount.Store(7)
	go injector.monitorWrites(workload.ctx)
	if injector.checkRecovery() {
		recorder.updateHistory(func(h *History) { clear(h.Samples) })
		if isRecovered = runFaults(injector, faultNames); isRecovered {
			workload.isThrottled.Store(true)
			workload.drainApplications()
			workload.readEveryReplica()
		}
	}
	workload.stopClients()
	injector.memberChanges.Wait()
	if ledger := recorder.history.Ledger; ledger != nil && isRecovered {
		cluster.readLedger(ledger)
	}
	cluster.stopAll()
	cluster.recordSnapshotInstalls()
	recorder.addSample("run_seconds", toSeconds(getTime()))
	var restores sync.WaitGroup
	slots := make(chan struct{}, 4)
	for _, backup := range recorder.history.Backups {
		slots <- struct{}{}
		restores.Go(func() {
			if err := cluster.restoreBackup(&recorder.history, backup); err != nil {
				recorder.addViolation("restore-failed", "backup at index %d: %v", backup.Index, err)
			}
			<-slots
		})
	}
	restores.Wait()
	recorder.mutex.Lock() // never released, so that nothing changes the history
	return &recorder.history
}

// reportHistory checks history, prints the results and returns the exit code.
func reportHistory(options *Options, history *History) int {
	checker := checkHistory(history)
	counts := maps.Clone(checker.counts)
	maps.Copy(counts, history.Counts)
	faultCount := 0
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if strings.HasPrefix(name, "fault ") {
			faultCount += counts[name]
		}
		if options.IsVerbose || !strings.HasPrefix(name, "error ") {
			fmt.Printf("%10d  %s\n", counts[name], name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(history.Samples)) {
		samples := slices.Sorted(slices.Values(history.Samples[name]))
		fmt.Printf("sample %s: n=%d median=%.2f p90=%.2f max=%.2f\n", name, len(samples), samples[len(samples)/2],
			samples[len(samples)*9/10], samples[len(samples)-1])
	}
	if options.RunsSelfTest {
		runSelfTest(history, checker)
	}
	kinds, exampleCount := slices.Sorted(maps.Keys(checker.violations)), 3+17*toCount(options.IsVerbose)
	for _, kind := range kinds {
		details := checker.violations[kind]
		for _, detail := range details[:min(len(details), exampleCount)] {
			fmt.Printf("VIOLATION %s x%d: %.700s\n", kind, checker.violationCounts[kind], detail)
		}
	}
	isFailure := len(kinds) > 0
	if options.HistoryFile == "" && (isFailure || options.KeepsHistory || counts["log indexes not checked"] > 0) {
		history.saveToFile(filepath.Join(options.Directory, "history.gob"))
	}
	verdict, exitCode := "PASS", 0
	if isFailure {
		verdict, exitCode = "FAIL", 1
	} else if counts["log indexes not checked"] > 0 {
		verdict, exitCode = "INCOMPLETE", 2
	}
	fmt.Printf("%s violations=%v seed=%d faults=%d calls=%d log_indexes=%d watch_events=%d\n", verdict, kinds,
		options.Seed, faultCount, counts["calls"], counts["log indexes"], counts["watch events"])
	return exitCode
}
