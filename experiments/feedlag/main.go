// Command feedlag measures the feed of a running "peerlog dev" cluster: the time
// from a write's acknowledgement until a watch on each read-only node delivers
// it, the shape of the tree, and the CPU of each role. It adds little load; run
// "peerlog bench --prefix truck/" beside it. The CPU figures need Linux.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/devcluster"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	probeInterval  = 5 * time.Millisecond
	settleDuration = 5 * time.Second
	ticksPerSecond = 100 // of the CPU times in /proc
)

func main() {
	duration := flag.Duration("duration", 10*time.Second, "length of the measurement")
	flag.Parse()
	var manifest devcluster.Manifest
	if err := json.Unmarshal(mustSucceed(os.ReadFile(flag.Arg(0))), &manifest); err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var ackTimes sync.Map // by log index
	var watchers, writers sync.WaitGroup
	var keys []string
	arrivals := make([]map[uint64]time.Time, len(manifest.Nodes))
	for index, target := range manifest.Nodes {
		if target.Role != membership.RoleFollower && target.Role != membership.RoleLeaf {
			continue
		}
		key := "probe/" + target.Name
		if number, isLeaf := strings.CutPrefix(target.Name, "leaf-"); isLeaf {
			key = "truck/" + number + "/probe"
		}
		keys, arrivals[index] = append(keys, key), map[uint64]time.Time{}
		config := mustSucceed(client.LoadConfig(manifest.SiteClientConfigs[target.Site]))
		config.Node, config.NodeOnly = target.Name, true
		reader := mustSucceed(client.New(config))
		defer reader.Close()
		watchers.Go(func() {
			for event, err := range reader.Watch(ctx, client.Key(key)) {
				if err == nil {
					arrivals[index][event.ModIndex] = time.Now()
				} else if ctx.Err() == nil {
					log.Printf("watch on %s: %v", target.Name, err)
				}
			}
		})
	}
	writer := mustSucceed(client.Open(manifest.ClientConfig))
	defer writer.Close()
	time.Sleep(settleDuration)
	before, probeCount := sampleNodes(manifest.Nodes), 0
	for deadline, ticks := time.Now().Add(*duration), time.Tick(probeInterval); time.Now().Before(deadline); probeCount++ {
		<-ticks
		key := keys[probeCount%len(keys)]
		writers.Go(func() { ackTimes.Store(mustSucceed(writer.Put(ctx, key, nil)), time.Now()) })
	}
	after := sampleNodes(manifest.Nodes)
	writers.Wait()
	time.Sleep(settleDuration)
	cancel()
	watchers.Wait()

	groups := map[string]*group{}
	for index, target := range manifest.Nodes {
		name := target.Role.String()
		if after[index].IsLeader {
			name = "leader"
		}
		if groups[name] == nil {
			groups[name] = &group{depthCounts: map[int]int{}}
		}
		groups[name].addNode(before[index], after[index], *duration)
		for logIndex, arrivalTime := range arrivals[index] {
			ackTime, _ := ackTimes.Load(logIndex)
			groups[name].lags = append(groups[name].lags, arrivalTime.Sub(ackTime.(time.Time)))
			probeCount--
		}
	}
	for _, name := range []string{"leader", "voter", "follower", "leaf", "relay"} {
		if groups[name] != nil {
			fmt.Printf("%-8s %s\n", name, groups[name])
		}
	}
	fmt.Println("probes not delivered:", probeCount)
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type sample struct {
	node.Status
	cpuSeconds float64
}

func sampleNodes(nodes []devcluster.ManifestNode) []sample {
	samples := make([]sample, len(nodes))
	var requests sync.WaitGroup
	for index, target := range nodes {
		requests.Go(func() {
			response, err := http.Get("http://" + target.HTTPAddress + "/status")
			if err == nil {
				defer response.Body.Close()
				err = json.NewDecoder(response.Body).Decode(&samples[index].Status)
			}
			if err != nil {
				log.Fatal(err)
			}
			_, statistics, _ := strings.Cut(string(mustSucceed(os.ReadFile(fmt.Sprintf("/proc/%d/stat", target.PID)))), ") ")
			for _, ticks := range strings.Fields(statistics)[11:13] { // user and system time
				samples[index].cpuSeconds += mustSucceed(strconv.ParseFloat(ticks, 64)) / ticksPerSecond
			}
		})
	}
	requests.Wait()
	return samples
}

// group summarizes the nodes of one role.
type group struct {
	cores                 []float64
	lags                  []time.Duration
	depthCounts           map[int]int
	childCount, moveCount int
}

func (g *group) addNode(before, after sample, duration time.Duration) {
	g.cores = append(g.cores, (after.cpuSeconds-before.cpuSeconds)/duration.Seconds())
	if after.Children != nil {
		g.childCount += after.Children.FollowerCount + after.Children.LeafCount
	}
	if before.Feed != nil && after.Feed != nil {
		g.depthCounts[after.Feed.Depth]++
		g.moveCount += after.Feed.SubscriptionCount - before.Feed.SubscriptionCount
	}
}

func (g *group) String() string {
	slices.Sort(g.cores)
	slices.Sort(g.lags)
	text := fmt.Sprintf("nodes %d, cores median %.3f max %.3f, children %d", len(g.cores), g.cores[len(g.cores)/2], slices.Max(g.cores), g.childCount)
	if count := len(g.lags); count > 0 {
		text += fmt.Sprintf(", depths %v, moves %d, lag p50 %v p99 %v max %v", g.depthCounts, g.moveCount,
			g.lags[count/2].Round(time.Millisecond), g.lags[count*99/100].Round(time.Millisecond), g.lags[count-1].Round(time.Millisecond))
	}
	return text
}
