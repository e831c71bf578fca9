package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

const (
	// recordedPrefix holds the keys of the history. The leaf always holds leafPrefix.
	recordedPrefix = "truck/"
	leafPrefix     = "truck/1/"
	// optionalPrefix is granted to the leaf and withdrawn again. privateKey is never granted.
	optionalPrefix = "truck/2/"
	privateKey     = "truck/3/route"

	staticKeyFormat = "static/%d"
	// twoChunkBytes is more than one chunk of a snapshot.
	twoChunkBytes = 1280 << 10
)

// voterSites gives 1/1/1, 2/2/1 and 3/2/2 for three, five and seven voters.
var voterSites = []string{"A", "B", "C", "A", "B", "C", "A"}

// cluster is the state of one run.
type cluster struct {
	t         *testing.T
	directory string
	output    io.Writer
	settings  settings
	network   *network
	recorder  *history.Recorder
	appends   history.AppendLog
	counters  counters

	// clients has one Go client for each site, and one beside the leaf that reads from it.
	clients []*siteClient
	// No network fault affects admin and probe, so they see both sides of a partition.
	admin        *siteClient
	probe        *transport.Transport
	clientConfig client.Config
	lastWriteID  atomic.Uint64
	processes    sync.WaitGroup
	nodeRequests sync.WaitGroup
	// voterChangeSlot admits one fault at a time that changes the voters, as an operator would.
	voterChangeSlot chan struct{}

	mutex     sync.Mutex // guards the fields below
	random    *rand.Rand
	machines  []*machine
	removed   []*machine          // no longer members, but possibly running
	leaders   map[uint64]*machine // by term
	lastTerm  uint64
	tolerance tolerance
	outage    *outage
}

// settings are drawn once for each seed.
type settings struct {
	VoterCount     int
	RetentionBytes int64
	TailBytes      int
	// StaticBytes is the size of the keys that never change.
	StaticBytes                 int
	SyncDelay                   time.Duration
	LosesAllUnsynced            bool
	Compression                 record.Compression
	HistoryChanges, MaxChildren int
	IsLeafRelayOnly             bool
	ForwardAppends              bool
	// KeepsWholeLog is described at getRetentionBytes.
	KeepsWholeLog bool
	// ReplacementDelay is 0 for the default, which no seed lasts for.
	ReplacementDelay time.Duration
	// StandbySites has one letter for each standby.
	StandbySites string
}

func drawSettings(random *rand.Rand) settings {
	return settings{
		VoterCount:       drawItem(random, 7, 7, 7, 5, 3),
		RetentionBytes:   drawItem[int64](random, 32<<10, 64<<10, 256<<10),
		TailBytes:        drawItem(random, 8<<10, 64<<10, 0),
		StaticBytes:      drawItem(random, 0, 0, 0, 0, 0, 64<<10, 64<<10, twoChunkBytes),
		SyncDelay:        drawItem(random, 100*time.Microsecond, time.Millisecond, 8*time.Millisecond),
		LosesAllUnsynced: random.IntN(3) == 0,
		Compression:      drawItem(random, record.CompressionS2, record.CompressionS2, record.CompressionNone, record.CompressionZstd),
		HistoryChanges:   drawItem(random, 0, 100),
		MaxChildren:      drawItem(random, 0, 2),
		IsLeafRelayOnly:  random.IntN(2) == 0,
		ForwardAppends:   random.IntN(4) == 0,
		KeepsWholeLog:    random.IntN(4) == 0,
	}
}

type siteClient struct {
	*client.Client
	*host
}

func newCluster(t *testing.T, random *rand.Rand, directory string, output io.Writer, chosen settings) *cluster {
	return &cluster{
		t: t, directory: directory, output: output, settings: chosen, network: newNetwork(forkRandom(random)),
		random: forkRandom(random), recorder: history.NewRecorder(), leaders: map[uint64]*machine{},
		voterChangeSlot: make(chan struct{}, 1),
	}
}

// startCluster starts the cluster of a seed, with a node of every role and a client in every site.
func startCluster(t *testing.T, random *rand.Rand, directory string, output io.Writer) *cluster {
	return startClusterWith(t, random, directory, output, drawSettings(random))
}

func startClusterWith(t *testing.T, random *rand.Rand, directory string, output io.Writer, chosen settings) *cluster {
	c := newCluster(t, random, directory, output, chosen)
	c.startMembers(c.describeMembers())
	for _, site := range voterSites[:3] {
		c.clients = append(c.clients, c.openClient("client-"+site, site, c.clientConfig))
	}
	leaf, truckConfig := c.listMachines(membership.RoleLeaf)[0], c.clientConfig
	truckConfig.Node = leaf.name
	c.clients = append(c.clients, c.openClient("client-truck", leaf.site, truckConfig))
	return c
}

// startMembers founds a cluster of specs and an admin client.
func (c *cluster) startMembers(specs []node.MemberSpec) {
	t, directory := c.t, c.directory
	c.logf("%+v", c.settings)
	admin := membership.Member{
		Name: "admin", Role: membership.RoleClient, Read: membership.AllPrefixes, Write: membership.AllPrefixes, Admin: true,
	}
	_, members, err := node.WriteCluster(directory, append(specs, node.MemberSpec{Member: admin}))
	require.NoError(t, err)
	for _, member := range members.Members() {
		if member.Role == membership.RoleClient {
			c.clientConfig, err = client.LoadConfig(node.GetConfigPath(directory, &member))
			require.NoError(t, err)
			continue
		}
		config, err := node.LoadConfig(node.GetConfigPath(directory, &member))
		require.NoError(t, err)
		c.addMachine(member, config)
	}
	c.admin = c.openClient("admin", observerSite, c.clientConfig)
	c.startProbe()
	t.Cleanup(func() {
		for _, m := range slices.Concat(c.listMachines(), c.listRemoved()) {
			m.kill()
		}
		c.processes.Wait()
	})
}

func describeNode(name string, role membership.Role, site string) node.MemberSpec {
	addresses := []string{name + listenPort}
	return node.MemberSpec{
		Member: membership.Member{Name: name, Role: role, Site: site, Addresses: addresses},
		Config: node.Config{ListenAddress: addresses[0], AdvertiseAddresses: addresses},
	}
}

func (c *cluster) describeMembers() (specs []node.MemberSpec) {
	for index, site := range voterSites[:c.settings.VoterCount] {
		specs = append(specs, describeNode(fmt.Sprint("voter-", index+1), membership.RoleVoter, site))
	}
	leaf := describeNode("leaf", membership.RoleLeaf, "B")
	if leaf.Member.Read = (membership.Prefixes{groupPrefix, leafPrefix}); c.settings.IsLeafRelayOnly {
		leaf.Member.Addresses, leaf.Config = nil, node.Config{RelayOnly: true}
	}
	specs = append(specs, leaf, describeNode("relay", membership.RoleRelay, "C"))
	for _, name := range []string{"follower-1", "follower-2"} { // in one site, so that one feeds the other
		follower := describeNode(name, membership.RoleFollower, "B")
		follower.Member.Write = membership.AllPrefixes // for its etcd listener
		specs = append(specs, follower)
	}
	return append(specs, describeStandbys(c.settings.StandbySites)...)
}

func (c *cluster) openClient(name, site string, config client.Config) *siteClient {
	h := c.network.addHost(name, site)
	config.Dial = h.simulated.Dial
	opened, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { opened.Close() })
	return &siteClient{opened, h}
}

// createKeyFile returns a new key for a member that joins later.
func (c *cluster) createKeyFile(name string) (path string, key identity.Key) {
	path, generated := filepath.Join(c.directory, name+".pem"), identity.GeneratePrivateKey()
	require.NoError(c.t, generated.Save(path))
	return path, generated.Public()
}

// listMachines returns the members with one of roles, or all if none is given.
func (c *cluster) listMachines(roles ...membership.Role) []*machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return len(roles) > 0 && !slices.Contains(roles, m.member.Role) })
}

func (c *cluster) listRemoved() []*machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.removed)
}

func (c *cluster) newRandom() *rand.Rand {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return forkRandom(c.random)
}

func (c *cluster) listVoters() []*machine { return c.listMachines(membership.RoleVoter) }

func (c *cluster) listReplicas() []*machine {
	return c.listMachines(membership.RoleVoter, membership.RoleFollower, membership.RoleLeaf)
}

// getLeader returns the winner of the highest term, which may since have failed.
func (c *cluster) getLeader() *machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leaders[c.lastTerm]
}

func (c *cluster) recordElection(winner *machine, term uint64) {
	c.logf("    %v leads term %d", winner, term)
	c.counters.add("elections", 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if earlier := c.leaders[term]; earlier != nil {
		c.failf("election", "%v won term %d, which %v had won before", winner, term, earlier)
	}
	c.leaders[term], c.lastTerm = winner, max(c.lastTerm, term)
}

// logf prints a line of the schedule at once, so that a panic does not lose it.
func (c *cluster) logf(format string, arguments ...any) {
	fmt.Fprintf(c.output, "%7.3f %s\n", c.recorder.Now().Seconds(), fmt.Sprintf(format, arguments...))
}

// failf reports a violation and continues.
func (c *cluster) failf(check, format string, arguments ...any) {
	const maxPrintedCount = 3
	if c.t.Fail(); c.counters.add("violations of "+check, 1) <= maxPrintedCount {
		c.logf("VIOLATION %s: %s", check, fmt.Sprintf(format, arguments...))
	}
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

// drawDuration returns a duration in (0, limit].
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return 1 + time.Duration(random.Int64N(int64(limit)))
}

func exclude[T comparable](items []T, excluded ...T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return slices.Contains(excluded, item) })
}
