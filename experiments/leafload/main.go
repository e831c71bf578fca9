// Command leafload measures what thousands of leaves cost their feed servers. See journal/leaf-router.md.
//
// It runs one voter and the feed servers as processes, and the load and the leaves in its own. Such a leaf has the real
// transport and speaks the feed protocol, but stores nothing and never searches for another upstream. It needs Linux.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

var (
	executable  = flag.String("peerlog", "peerlog", "the executable of the nodes")
	serverCount = flag.Int("feed-servers", 1, "feed servers")
	leafCount   = flag.Int("leaves", 3000, "connected leaves")
	prefixCount = flag.Int("prefixes", 10_000, "listed leaves, over whose prefixes the writes are spread evenly")
	writeRate   = flag.Int("rate", 30_000, "puts of 1 KB per second")
	duration    = flag.Duration("duration", 6*time.Second, "of each phase")
	busyPercent = flag.Int("busy-percent", 60, "leaves with a standby stream, as chance makes busy at 3 writes/s")
	reportsBusy = flag.Bool("report-busy", false, "let those leaves ask for every index, as version 2 does")
	profilePath = flag.String("profile", "", "file for a CPU profile of the first feed server with all leaves")
)

const (
	membersPerChange = 5000
	outageDuration   = 6 * time.Second
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	directory, err := os.MkdirTemp("", "leafload")
	check(err)
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: *executable, Voters: 1, FeedServers: *serverCount,
		Environment:   []string{"GOMAXPROCS=4"},
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.HTTPProfiles = true },
	})
	check(err)
	defer func() { _ = cluster.Stop() }()
	admin, err := client.Open(cluster.GetClientConfigPath(devcluster.Sites[0]))
	check(err)
	defer admin.Close()
	privateKeys := addLeaves(ctx, admin)
	group := &leafGroup{servers: cluster.FilterByRole(membership.RoleFollower)}
	group.lags.reset()
	group.catchUps.reset()

	runLoad(ctx, admin, time.Second)
	group.measurePhase("no leaves", func() { runLoad(ctx, admin, *duration) })
	logIndex, err := admin.Put(ctx, "start", nil)
	check(err)
	check(devcluster.WaitForLogIndex(ctx, logIndex, group.servers...))
	group.startLeaves(ctx, privateKeys[:*leafCount], logIndex)
	runLoad(ctx, admin, time.Second)
	group.measurePhase("steady", func() { runLoad(ctx, admin, *duration) })
	if *profilePath != "" {
		go runLoad(ctx, admin, 4*time.Second)
		profile, err := group.servers[0].Fetch(ctx, "/debug/pprof/profile?seconds=3")
		check(err)
		check(os.WriteFile(*profilePath, profile, 0o644))
		time.Sleep(2 * time.Second)
	}
	group.isChurning.Store(true)
	runLoad(ctx, admin, outageDuration)
	group.measurePhase("churn", func() { runLoad(ctx, admin, *duration) })
}

func addLeaves(ctx context.Context, admin *client.Client) (privateKeys []identity.PrivateKey) {
	var change client.MemberChange
	for number := range *prefixCount {
		privateKeys = append(privateKeys, identity.GeneratePrivateKey())
		change.Add = append(change.Add, membership.Member{
			Name: fmt.Sprint("truck-", number), Key: privateKeys[number].Public(), Role: membership.RoleLeaf,
			Read: membership.Prefixes{inventory.GetLeafPrefix(number)},
		})
		if len(change.Add) == membersPerChange || number == *prefixCount-1 {
			_, err := admin.ChangeMembers(ctx, change)
			check(err)
			change.Add = nil
		}
	}
	return privateKeys
}

var getCorpus = sync.OnceValue(func() []byte { return bench.GenerateCorpus(rand.New(rand.NewPCG(1, 0)), false) })

// runLoad sends open-loop puts, whose values begin with their scheduled Unix time in nanoseconds.
func runLoad(ctx context.Context, admin *client.Client, duration time.Duration) {
	var pending sync.WaitGroup
	defer pending.Wait()
	corpus, value := getCorpus(), make([]byte, 1024)
	startTime := time.Now()
	for count := range int(duration.Seconds() * float64(*writeRate)) {
		scheduledTime := startTime.Add(time.Duration(count) * time.Second / time.Duration(*writeRate))
		time.Sleep(time.Until(scheduledTime))
		copy(value, corpus[rand.IntN(len(corpus)-len(value)):])
		binary.LittleEndian.PutUint64(value, uint64(scheduledTime.UnixNano()))
		key := fmt.Sprint(inventory.GetLeafPrefix(rand.IntN(*prefixCount)), "job/", rand.IntN(10))
		pending.Add(1)
		admin.TxnAsync(ctx, client.Txn{Then: []client.Op{client.OpPut(key, value)}}, func(_ client.TxnResult, err error) {
			check(err)
			pending.Done()
		})
	}
}
