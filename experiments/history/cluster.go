package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
	"golang.org/x/sys/unix"
)

const (
	peerPort    = 7100
	httpAddress = "127.0.0.1:7180"
	etcdAddress = "127.0.0.1:2379"
	// witnessRetentionMiB keeps a burst of writes from overtaking the watch that records the log.
	witnessRetentionMiB = 600
	// shutdownLimit is the bound of P6.
	shutdownLimit = 10 * time.Second
)

// Status holds the fields of /status that the harness uses.
type Status struct {
	IsReady  bool   `json:"ready"`
	Problem  string `json:"problem"`
	State    string `json:"state"`
	IsLeader bool   `json:"is_leader"`
	Term     uint64 `json:"term"`
	LogIndex uint64 `json:"log_index"`
	// Upstream and MembersVersion show whether a relay, which has no keys, follows the cluster.
	Upstream       string      `json:"upstream"`
	MembersVersion uint64      `json:"members_version"`
	Feed           *FeedStatus `json:"feed"`
}

// FeedStatus is the feed object of /status.
type FeedStatus struct {
	StalenessSeconds float64 `json:"staleness_seconds"`
}

// Process is one run of a node's executable.
type Process struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected bool
	// mayBeRemoved means that a removal of the member was requested or in effect while the process ran.
	mayBeRemoved bool
}

// Node is a member with a process, a host and an ext4 file system on a loop device.
type Node struct {
	*Host
	cluster     *Cluster
	member      client.Member
	isRelayOnly bool
	isFounder   bool
	directory   string
	httpClient  *http.Client
	probeCtx    context.Context // ends when the node is retired
	stopProbes  context.CancelFunc

	// Cluster.mutex guards the fields below.
	process         *Process
	status          Status
	isReserved      bool // a process fault owns the node
	isLeaving       bool // its removal was requested
	isRemoved       bool // its removal was acknowledged
	isRetired       bool
	isSuspended     bool // revokeGrant has requested its removal, and has not yet added it again
	isLearner       bool
	isUnverified    bool // it started without a valid marker or disk, and has not been ready since
	hasLostDisk     bool
	hasOldDisk      bool // an old disk with no marker, which the voter cannot detect
	wasDamaged      bool
	hasCopy         bool
	copyTime        int64
	impairmentCount int
	healthySince    int64
}

// Cluster owns the nodes.
type Cluster struct {
	options   *Options
	network   *Network
	recorder  *Recorder
	clusterID client.ClusterID
	admin     *client.Client
	adminKey  client.PublicKey
	// witness is a follower that gets no faults and is not in nodes.
	witness *Node

	mutex sync.Mutex
	nodes []*Node
}

func (c *Cluster) runPeerlog(arguments ...string) string {
	return strings.TrimSpace(string(mustGet(exec.Command(c.options.Binary, arguments...).Output())))
}

func (c *Cluster) getKeyPath(name string) string {
	return filepath.Join(c.options.Directory, "keys", name+".pem")
}

func (c *Cluster) createMember(name string, role client.Role) client.Member {
	return client.Member{Name: name, Role: role,
		Key: mustGet(client.ParsePublicKey(c.runPeerlog("keygen", c.getKeyPath(name))))}
}

func (c *Cluster) createNode(name string, role client.Role, isBehindNAT bool) *Node {
	node := &Node{Host: c.network.addHost(name, isBehindNAT), cluster: c, member: c.createMember(name, role),
		directory: filepath.Join(c.options.Directory, "nodes", name)}
	node.member.Site = string(rune('A' + node.ID%3))
	if !isBehindNAT && (role == client.RoleVoter || role == client.RoleRelay) {
		node.member.Addresses = []string{node.getHomeAddress()}
	}
	node.probeCtx, node.stopProbes = context.WithCancel(context.Background())
	node.httpClient = &http.Client{Timeout: time.Second, Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return node.dialTCP(ctx, address) },
	}}
	routerNamespace.runScript(
		"mkdir -p %[1]s/disk; cd %[1]s; truncate -s %[2]dM disk.img; mkfs.ext4 -q -b 4096 -m 0 -J size=8 -E "+
			"lazy_itable_init=0,lazy_journal_init=0 disk.img",
		node.directory, max(c.options.DiskMiB, 2*witnessRetentionMiB*toCount(name == witnessName)))
	node.mountDisk()
	return node
}

// The leaf and the client whose grants change, and the prefix that each loses.
const (
	regrantedLeaf   = "leaf-4"
	regrantedClient = "tenant"
	revokedPrefix   = 2
	witnessName     = "witness"
)

func startCluster(options *Options, recorder *Recorder) *Cluster {
	c := &Cluster{options: options, network: newNetwork(options.HasWAN), recorder: recorder}
	routerNamespace.runScript("cd %s; mkdir -p keys logs markers backups; mount -t tmpfs tmpfs markers", options.Directory)
	for number := 1; number <= 7; number++ {
		node := c.createNode(fmt.Sprint("voter-", number), client.RoleVoter, number > 7-options.NATVoterCount)
		node.isFounder = true
		c.nodes = append(c.nodes, node)
	}
	for number := 1; number <= 2; number++ {
		c.nodes = append(c.nodes, c.createNode(fmt.Sprint("relay-", number), client.RoleRelay, false))
	}
	for number := 1; number <= 3; number++ {
		node := c.createNode(fmt.Sprint("follower-", number), client.RoleFollower, number > 1)
		node.isRelayOnly, node.member.Write = number == 3, client.Prefixes{""}
		c.nodes = append(c.nodes, node)
	}
	for number := 1; number <= prefixCount; number++ {
		node := c.createNode(fmt.Sprint("leaf-", number), client.RoleLeaf, number > 1)
		node.isRelayOnly, node.member.Read = number == 3, client.Prefixes{formatPrefix(number - 1)}
		if node.Name == regrantedLeaf {
			node.member.Read = client.Prefixes{formatPrefix(revokedPrefix), formatPrefix(3)}
		}
		node.member.Write = node.member.Read
		c.nodes = append(c.nodes, node)
	}
	for number := 1; number <= 4*toCount(options.hasFeature("feed-servers")); number++ {
		node := c.createNode(fmt.Sprint("feed-", number), client.RoleFollower, false)
		node.member.Write, node.member.Addresses = client.Prefixes{""}, []string{node.getHomeAddress()}
		node.member.FeedServer, node.member.StandbyVoter = true, number > 2 && options.hasFeature("standbys")
		c.nodes = append(c.nodes, node)
	}
	application := c.createMember(applicationMember, client.RoleClient)
	application.Read, application.Write = client.Prefixes{""}, client.Prefixes{""}
	admin, tenant := c.createMember("admin", client.RoleClient), c.createMember(regrantedClient, client.RoleClient)
	admin.Read, admin.Write, admin.Admin = client.Prefixes{""}, client.Prefixes{""}, true
	tenant.Read = client.Prefixes{formatPrefix(revokedPrefix), formatPrefix(3)}
	tenant.Write = tenant.Read
	c.adminKey, c.witness = admin.Key, c.createNode(witnessName, client.RoleFollower, false)
	c.witness.member.Addresses = []string{c.witness.getHomeAddress()}
	members := []client.Member{admin, tenant, application, c.witness.member}
	for _, node := range c.nodes {
		members = append(members, node.member)
	}
	var text string
	for _, member := range members {
		text += fmt.Sprintf(
			"[[members]]\nname = %q\nkey = %q\nrole = %q\nsite = %q\naddresses = %s\nread = %s\nwrite = %s\nadmin = %v\n",
			member.Name, member.Key, member.Role, member.Site, formatList(member.Addresses), formatList(member.Read),
			formatList(member.Write), member.Admin)
		text += fmt.Sprintf("feed_server = %v\nstandby_voter = %v\n", member.FeedServer, member.StandbyVoter)
	}
	membersPath, initDirectory := filepath.Join(options.Directory, "members.toml"),
		filepath.Join(options.Directory, "keys", "init")
	mustSucceed(os.WriteFile(membersPath, []byte(text), 0o600))
	c.runPeerlog("init", "--members", membersPath, "--dir", initDirectory)
	c.clusterID = mustGet(client.LoadConfig(filepath.Join(initDirectory, "admin", "client.toml"))).ClusterID
	for _, node := range append(c.listNodes(nil), c.witness) {
		node.startProcess()
		go node.pollStatus()
	}
	c.admin = mustGet(client.New(c.newClientConfig("admin", c.network.addHost("operator", false))))
	return c
}

func formatList(items []string) string {
	return string(mustGet(json.Marshal(append([]string{}, items...))))
}

// listSeeds returns the current voters and the relays, with their first addresses, as `peerlog member config` does.
func (c *Cluster) listSeeds() (seeds []client.Seed) {
	for _, node := range c.listNodes(func(node *Node) bool {
		return node.member.Role == client.RoleRelay || node.isVoter() && !node.isLearner && !node.isRemoved
	}) {
		seeds = append(seeds, client.Seed{Key: node.member.Key, Role: node.member.Role, Addresses: node.member.Addresses})
	}
	return seeds
}

func (c *Cluster) newClientConfig(member string, host *Host) client.Config {
	return client.Config{ClusterID: c.clusterID, KeyFile: c.getKeyPath(member), Seeds: c.listSeeds(), Dial: host.dialTCP}
}

// listNodes returns the nodes that are not retired and satisfy filter, which runs under the mutex and may be nil.
func (c *Cluster) listNodes(filter func(*Node) bool) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *Node) bool {
		return node.isRetired || filter != nil && !filter(node)
	})
}

func (c *Cluster) runLocked(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

// findLeader returns the voter that last reported itself as the leader of the highest term, or nil.
func (c *Cluster) findLeader() (leader *Node) {
	c.listNodes(func(node *Node) bool {
		if node.status.IsLeader && (leader == nil || node.status.Term > leader.status.Term) {
			leader = node
		}
		return false
	})
	return leader
}

// setSuspended lets the node called name exit as removed, in each process that runs while isSuspended is set.
func (c *Cluster) setSuspended(name string, isSuspended bool) {
	c.listNodes(func(node *Node) bool {
		if node.Name == name {
			if node.isSuspended = isSuspended; isSuspended && node.process != nil {
				node.process.mayBeRemoved = true
			}
		}
		return false
	})
}

func (c *Cluster) stopAll() {
	for _, node := range append(c.listNodes(nil), c.witness) {
		node.retire()
	}
}

func (n *Node) isVoter() bool { return n.member.Role == client.RoleVoter }

// getLocalSeed returns the entry with which a client on the node's host reaches it offline.
func (n *Node) getLocalSeed() map[string]client.Seed {
	return map[string]client.Seed{n.Name: {Key: n.member.Key, Role: n.member.Role,
		Addresses: []string{fmt.Sprint("127.0.0.1:", peerPort)}}}
}

func (n *Node) getMarkerPath() string {
	return filepath.Join(n.cluster.options.Directory, "markers", n.Name)
}

func (n *Node) getLogPath() string {
	return filepath.Join(n.cluster.options.Directory, "logs", n.Name+".log")
}

func (n *Node) writeConfig() string {
	c := n.cluster
	text := fmt.Sprintf(
		"cluster_id = %q\nrole = %q\nkey_file = %q\ndata_dir = \"disk/data\"\nmarker_file = %q\nlog_level = %q\n"+
			"http_address = %q\nhttp_profiles = true\n",
		c.clusterID, n.member.Role, c.getKeyPath(n.Name), n.getMarkerPath(), c.options.LogLevel, httpAddress)
	if n.isFounder {
		text += fmt.Sprintf("permit_file = %q\n", filepath.Join(c.options.Directory, "keys", "init", n.Name, "permit.toml"))
	}
	if n.isRelayOnly {
		text += "relay_only = true\n"
	} else {
		text += fmt.Sprintf("listen_address = \"0.0.0.0:%d\"\n", peerPort)
	}
	if n.member.Role != client.RoleRelay {
		text += fmt.Sprintf("etcd_address = %q\nretention_bytes = %d\n", etcdAddress,
			max(c.options.RetentionMiB, witnessRetentionMiB*toCount(n.Name == witnessName))<<20)
	}
	if n.member.Role != client.RoleRelay {
		text += strings.ReplaceAll(c.options.ReplicaSettings, ";", "\n") + "\n"
	}
	if role := n.member.Role; role == client.RoleFollower || role == client.RoleLeaf {
		text += strings.ReplaceAll(c.options.SubscriberSettings, ";", "\n") + "\n"
	}
	if n.isVoter() {
		text += strings.ReplaceAll(c.options.VoterSettings, ";", "\n") + "\n"
	}
	if n.mayVote() && c.options.hasFeature("standbys") {
		text += fmt.Sprintf("replacement_delay = %q\n", replacementDelay)
	}
	if n.isVoter() && c.options.ForwardsAppends {
		text += "forward_appends = true\n"
	}
	for _, seed := range c.listSeeds() {
		text += fmt.Sprintf("[[seeds]]\nkey = %q\nrole = %q\naddresses = %s\n", seed.Key, seed.Role,
			formatList(seed.Addresses))
	}
	path := filepath.Join(n.directory, "node.toml")
	mustSucceed(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startProcess starts the node. An unexpected exit is recorded as a violation and followed by a restart.
func (n *Node) startProcess() {
	logFile := mustGet(os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer logFile.Close()
	process := &Process{command: exec.Command(n.cluster.options.Binary, "node", "--config", n.writeConfig()),
		exited: make(chan struct{})}
	process.command.Stdout, process.command.Stderr = logFile, logFile
	process.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.cluster.runLocked(func() {
		if n.isRetired || n.process != nil {
			return
		}
		n.cluster.recorder.addWindowReset(WindowReset{Node: n.Name, Reason: "a restart", Time: getTime(), End: getTime()})
		fmt.Fprintf(logFile, "=== harness: start at t=%.3f\n", toSeconds(getTime()))
		n.runFunction(func() { mustSucceed(process.command.Start()) })
		n.process, n.healthySince, process.mayBeRemoved = process, getTime(), n.isSuspended
		go n.waitForExit(process)
	})
}

func (n *Node) waitForExit(process *Process) {
	err := process.command.Wait()
	var isExpected, mayBeRemoved bool
	n.cluster.runLocked(func() {
		n.process, n.status, isExpected, mayBeRemoved = nil, Status{}, process.isExitExpected ||
			n.isLeaving, process.mayBeRemoved
	})
	close(process.exited)
	if isExpected {
		return
	}
	lines := strings.Split(strings.TrimSpace(string(mustGet(os.ReadFile(n.getLogPath())))), "\n")
	reason := lines[len(lines)-1]
	for _, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "=== harness") {
			break
		} else if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
			reason = line
		}
	}
	if mayBeRemoved && process.command.ProcessState.ExitCode() == 7 &&
		strings.Contains(reason, "removed from the cluster") {
		n.cluster.recorder.logEvent("%s exited as removed", n.Name)
		n.cluster.recorder.addCount("removed leaf exited")
	} else {
		n.cluster.recorder.addViolation("crash", "%s exited by itself (%v): %s", n.Name, err, reason)
	}
	time.Sleep(2 * time.Second)
	n.cluster.runLocked(func() { isExpected = n.isReserved })
	if !isExpected {
		n.startProcess()
	}
}

// sendSignal signals the node's process by its ID, and returns that process or nil.
func (n *Node) sendSignal(signal syscall.Signal) (process *Process) {
	n.cluster.runLocked(func() {
		if process = n.process; process != nil {
			process.isExitExpected = process.isExitExpected || signal == syscall.SIGKILL || signal == syscall.SIGTERM
			_ = process.command.Process.Signal(signal) // fails only if it has exited
		}
	})
	return process
}

func (n *Node) killProcess() {
	if process := n.sendSignal(syscall.SIGKILL); process != nil {
		<-process.exited
	}
}

// terminateProcess sends SIGTERM, and records the duration and the exit code.
func (n *Node) terminateProcess() {
	recorder, start := n.cluster.recorder, time.Now()
	pendingCount := recorder.pendingWriteCount.Load()
	process := n.sendSignal(syscall.SIGTERM)
	if process == nil {
		return
	}
	select {
	case <-process.exited:
	case <-time.After(shutdownLimit):
		recorder.addViolation("shutdown-timeout", "%s still runs %v after SIGTERM; its log has the goroutines", n.Name,
			shutdownLimit)
		n.sendSignal(syscall.SIGQUIT)
		time.Sleep(time.Second)
		n.killProcess()
		<-process.exited
	}
	recorder.addSample("shutdown_seconds", time.Since(start).Seconds())
	recorder.addSample("writes_in_flight_at_sigterm", float64(pendingCount))
	if state := process.command.ProcessState; !state.Success() {
		recorder.logEvent("%s ended with %v after SIGTERM", n.Name, state)
		recorder.addCount("sigterm_exit " + state.String())
	}
}

func (n *Node) retire() {
	n.cluster.runLocked(func() { n.isRetired = true })
	n.stopProbes()
	n.killProcess()
	routerNamespace.runScript("cd %s; umount -l disk", n.directory)
}

func (n *Node) mountDisk() {
	routerNamespace.runScript("cd %s; mount -o loop,discard,commit=600 disk.img disk", n.directory)
}

// dropUnsyncedData shuts the node's file system down without a flush, and mounts it again. The process must be dead.
func (n *Node) dropUnsyncedData() {
	const shutdownRequest, noLogFlush, loopMajor = 0x8004587d, 2, 7 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	directory := mustGet(os.Open(filepath.Join(n.directory, "disk")))
	var own, parent unix.Stat_t
	mustSucceed(unix.Fstat(int(directory.Fd()), &own))
	mustSucceed(unix.Stat(n.directory, &parent))
	if unix.Major(own.Dev) != loopMajor || own.Dev == parent.Dev {
		mustSucceed(fmt.Errorf("%s is on device %#x, expected the node's own loop device", directory.Name(), own.Dev))
	}
	mustSucceed(unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, noLogFlush))
	directory.Close()
	// A child process between fork and exec can hold the descriptor for a moment.
	routerNamespace.runScript(
		"cd %s; for attempt in 1 2 3 4 5 6 7 8; do umount disk 2>/dev/null && exit; sleep 0.1; done; umount disk",
		n.directory)
	n.mountDisk()
}

func (n *Node) fetchPath(path string) ([]byte, error) {
	response, err := n.httpClient.Get("http://" + httpAddress + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (n *Node) getStatus() (status Status) {
	n.cluster.runLocked(func() { status = n.status })
	return status
}

func (n *Node) pollStatus() {
	for sleepContext(n.probeCtx, 100*time.Millisecond) {
		var process *Process
		n.cluster.runLocked(func() { process = n.process })
		var status Status
		invoke := getTime()
		if document, err := n.fetchPath("/status"); err == nil && json.Unmarshal(document, &status) == nil &&
			n.probeCtx.Err() == nil {
			sample := StatusSample{n.Name, invoke, getTime(), status}
			n.cluster.recorder.updateHistory(func(h *History) { h.StatusSamples = append(h.StatusSamples, sample) })
		}
		n.cluster.runLocked(func() {
			if process == nil || process != n.process {
				return
			}
			if status.IsLeader && (!n.status.IsLeader || n.status.Term != status.Term) {
				n.cluster.recorder.logEvent("%s leads term %d at log index %d", n.Name, status.Term, status.LogIndex)
				n.cluster.recorder.addSample("term", float64(status.Term))
			}
			n.status = status
			if n.isUnverified && !n.isReserved && status.IsReady && status.State != "unverified" &&
				status.State != "catching-up" {
				n.isUnverified, n.hasLostDisk, n.hasOldDisk, n.healthySince = false, false, false, getTime()
			}
		})
	}
}

// saveDiagnostics writes the status and the goroutines of every node to a new directory.
func (c *Cluster) saveDiagnostics(label string) {
	directory := filepath.Join(c.options.Directory, "logs", fmt.Sprintf("%s-t%.0f", label, toSeconds(getTime())))
	mustSucceed(os.MkdirAll(directory, 0o700))
	var group sync.WaitGroup
	for _, node := range c.listNodes(nil) {
		group.Go(func() {
			for suffix, path := range map[string]string{".json": "/status", ".goroutines": "/debug/pprof/goroutine?debug=1",
				".metrics": "/metrics"} {
				document, _ := node.fetchPath(path) // empty if the node is down
				mustSucceed(os.WriteFile(filepath.Join(directory, node.Name+suffix), document, 0o600))
			}
			mustSucceed(os.WriteFile(filepath.Join(directory, node.Name+".sockets"),
				[]byte(node.runScript("ip -4 -br addr; ss -4tnio")), 0o600))
		})
	}
	group.Wait()
}
