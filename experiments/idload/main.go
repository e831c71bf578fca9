// Command idload offers writes with request IDs at a fixed rate to three voters of a given executable. Every 10 s it
// prints the rate, the p99 from the scheduled time, the failures and the leader's memory.
// See journal/request-ids-and-quotas.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	reportInterval = 10 * time.Second
	workerCount    = 4000
	keyCount       = 10_000
)

var kinds = map[string]func(number int) client.RequestID{
	"timed":    func(int) client.RequestID { return client.NewTimedID() },
	"sequence": func(number int) client.RequestID { return client.SequenceID("producer", uint64(number+1)) },
	"window": func(number int) client.RequestID {
		return client.RequestID(strconv.Itoa(number)).WithWindow(time.Minute)
	},
}

type putFunc func(key string, id client.RequestID) error

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// tally has the outcomes since the last report.
type tally struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
	lastError    error
}

func (t *tally) add(latency time.Duration, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.failureCount, t.lastError = t.failureCount+1, err
		return
	}
	t.latencies = append(t.latencies, latency)
}

func (t *tally) report(leader *devcluster.Node) {
	t.mutex.Lock()
	latencies, failureCount, lastError := t.latencies, t.failureCount, t.lastError
	t.latencies, t.failureCount, t.lastError = nil, 0, nil
	t.mutex.Unlock()
	slices.Sort(latencies)
	var p99 time.Duration
	if len(latencies) > 0 {
		p99 = latencies[len(latencies)*99/100].Round(time.Millisecond)
	}
	stat := must(must(procfs.NewProc(leader.PID())).Stat())
	log.Printf("%.0f writes/s, p99 %v, %d failed (%v), leader %d MB and %.0f CPU seconds",
		float64(len(latencies))/reportInterval.Seconds(), p99, failureCount, lastError,
		stat.ResidentMemory()/1e6, stat.CPUTime())
}

func newNativePut(ctx context.Context, cluster *devcluster.Cluster, value []byte) putFunc {
	writer := must(client.New(must(client.LoadConfig(cluster.GetClientConfigPath(devcluster.Sites[0])))))
	return func(key string, id client.RequestID) error {
		_, err := writer.Put(ctx, key, value, id)
		return err
	}
}

func newEtcdPut(ctx context.Context, leader *devcluster.Node, value []byte) putFunc {
	connection := must(grpc.NewClient(leader.EtcdAddress, grpc.WithTransportCredentials(insecure.NewCredentials())))
	writer := pb.NewKVClient(connection)
	return func(key string, id client.RequestID) error {
		callCtx := metadata.AppendToOutgoingContext(ctx, "request-id", string(id))
		_, err := writer.Put(callCtx, &pb.PutRequest{Key: []byte(key), Value: value})
		return err
	}
}

func main() {
	executable := flag.String("executable", "peerlog", "the peerlog executable")
	kind := flag.String("kind", "window", "timed, sequence or window")
	usesEtcd := flag.Bool("etcd", false, "use the etcd API")
	rate := flag.Int("rate", 30_000, "writes per second")
	valueBytes := flag.Int("value-bytes", 1000, "size of a value")
	duration := flag.Duration("duration", 150*time.Second, "how long to write")
	flag.Parse()
	newID, isKnown := kinds[*kind]
	if !isKnown {
		log.Fatalf("unknown kind %q", *kind)
	}
	ctx, directory := context.Background(), must(os.MkdirTemp("", "idload"))
	defer os.RemoveAll(directory)
	cluster := must(devcluster.Start(ctx, devcluster.Options{
		Directory: directory, Executable: *executable, Voters: 3,
		ConfigureNode: func(_ *membership.Member, config *node.Config) {
			config.RetentionBytes, config.HTTPProfiles = 256<<20, true
		},
	}))
	defer cluster.Stop() //nolint:errcheck // the figures are printed by then
	leader, value := must(cluster.WaitForLeader(ctx)), make([]byte, *valueBytes)
	log.Printf("the leader's profiles are at http://%s/debug/pprof/", leader.HTTPAddress)
	put := newNativePut(ctx, cluster, value)
	if *usesEtcd {
		put = newEtcdPut(ctx, leader, value)
	}

	var outcomes tally
	start, numbers := time.Now(), make(chan int)
	getScheduledTime := func(number int) time.Time {
		return start.Add(time.Duration(number) * time.Second / time.Duration(*rate))
	}
	for range workerCount {
		go func() {
			for number := range numbers {
				err := put(fmt.Sprint("key/", number%keyCount), newID(number))
				outcomes.add(time.Since(getScheduledTime(number)), err)
			}
		}()
	}
	go func() {
		for number := 0; ; number++ {
			time.Sleep(time.Until(getScheduledTime(number)))
			numbers <- number
		}
	}()
	reports := time.Tick(reportInterval)
	for range *duration / reportInterval {
		<-reports
		outcomes.report(leader)
	}
}
