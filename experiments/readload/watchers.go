package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	watcherConnectionCount = 50
	// deliveryCount is the number of puts times the number of watchers.
	deliveryCount  = 1_000_000
	profileSeconds = 20
)

var (
	watcherCount = flag.Int("watchers", 1000, "the watchers of one prefix, in the cases *-watchers")
	putsPerTxn   = flag.Int("puts-per-txn", 1, "the puts of 1,000 bytes in each transaction of those cases")
	profilePath  = flag.String("profile", "", "the file for a CPU profile of the node's first 20 s")
)

// startProfile returns a function that waits until the profile is written.
func startProfile(target *devcluster.Node) (wait func()) {
	var download sync.WaitGroup
	if *profilePath != "" {
		download.Go(func() {
			url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", target.HTTPAddress, profileSeconds)
			response, err := http.Get(url)
			if err != nil {
				log.Panic(err)
			}
			defer response.Body.Close()
			file := must(os.Create(*profilePath))
			defer file.Close()
			must(io.Copy(file, response.Body))
		})
	}
	return download.Wait
}

// putWhenWatched reports that the watches of task exist. Task 0 then makes the puts, once all do.
func (t *trial) putWhenWatched(task int) {
	t.started.Done()
	if task == 0 {
		go func() {
			t.started.Wait()
			t.putKeys(deliveryCount / *watcherCount, 1000, *putsPerTxn)
		}()
	}
}

func watchThroughEtcd(t *trial, task int) error {
	stream := must(pb.NewWatchClient(dial(t.target)).Watch(t.ctx))
	for range *watcherCount / t.taskCount {
		must(0, createWatch(stream, &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd)}))
	}
	t.putWhenWatched(task)
	for remainingCount := deliveryCount / t.taskCount; remainingCount > 0; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		remainingCount -= len(response.Events)
	}
	return nil
}

func watchThroughClient(t *trial, task int) error {
	reader := must(client.New(must(client.LoadConfig(t.clientConfigPath))))
	defer reader.Close()
	var confirmations sync.WaitGroup
	var watchers errgroup.Group
	for range *watcherCount / t.taskCount {
		confirmations.Add(1)
		confirm := sync.OnceFunc(confirmations.Done)
		watchers.Go(func() error {
			defer confirm()
			remainingCount := deliveryCount / *watcherCount
			for batch, err := range reader.WatchBatches(t.ctx, client.Prefix(prefix)) {
				confirm()
				remainingCount -= len(batch.Events)
				if err != nil || remainingCount <= 0 {
					return err
				}
			}
			return nil
		})
	}
	confirmations.Wait()
	t.putWhenWatched(task)
	return watchers.Wait()
}
