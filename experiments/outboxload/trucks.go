package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/server/outbox"
	"github.com/delvane/peerlog/internal/tools/truckload"
)

// workerTask is the first line of a worker's input. The worker prints a line when its trucks are offline with their
// backlogs, brings them online at the next line, and prints a line when each outbox is empty.
type workerTask struct {
	Cluster           client.Config
	Addresses         map[string]string
	FirstTruck, Count int
}

func makeTruckKey(number int) identity.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, "truck ", number))
	return identity.NewPrivateKey(ed25519.NewKeyFromSeed(seed[:]))
}

func makeTruckPrefix(number int) string { return fmt.Sprintf("%s%d/", truckPrefix, number) }

// makeRecord returns a JSON-like value that starts with index.
func makeRecord(random *rand.Rand, index int) []byte {
	value := fmt.Append(make([]byte, 0, *valueBytes+64), index, " ")
	for len(value) < *valueBytes {
		value = fmt.Appendf(value, `{"parcel":%d,"lat":%.5f,"state":"scanned"},`, random.Uint32(), 90*random.Float64())
	}
	return value[:*valueBytes]
}

// delayTally counts the seconds that trucks have spent with each cause of delay.
type delayTally struct {
	mutex  sync.Mutex
	counts map[string]int
}

var numberPattern = regexp.MustCompile(`[0-9a-f]{8}|[0-9]+`)

func (t *delayTally) add(status queued.Status) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if status.Delay != "" {
		t.counts[fmt.Sprintf("%.110s", numberPattern.ReplaceAllString(status.Delay, "N"))]++
	}
	return nil
}

type offlineTruck struct {
	*truckload.Truck
	outbox  *outbox.Outbox
	restore func()
}

func startOfflineTruck(ctx context.Context, task *workerTask, number int) (offlineTruck, error) {
	config := truckload.Config{
		PrivateKey: makeTruckKey(number), Cluster: &task.Cluster, RoundTrip: 80 * time.Millisecond, Addresses: task.Addresses,
	}
	truck, err := truckload.Start(config)
	if err != nil {
		return offlineTruck{}, err
	}
	if err := truck.WaitUntilCurrent(ctx); err != nil {
		return offlineTruck{}, err
	}
	var isReleased atomic.Bool
	started := offlineTruck{Truck: truck, restore: func() { isReleased.Store(true) }}
	if *redials {
		isReleased.Store(true)
		started.restore = truck.Link.Disconnect()
		truck.AnnounceAddress()
	}
	if started.outbox, err = truck.StartHeldOutbox(config, func() bool { return !isReleased.Load() }); err != nil {
		return started, err
	}
	random, topic := rand.New(rand.NewPCG(rand.Uint64(), 0)), []byte(makeTruckPrefix(number)+"scan")
	for index := range *recordCount {
		scan := protocol.Operation{
			Kind: protocol.OperationAppend, KeyRange: protocol.KeyRange{Key: topic}, Value: makeRecord(random, index),
		}
		if _, err := started.outbox.Queue(ctx, &protocol.Txn{Then: []protocol.Operation{scan}}, ""); err != nil {
			return started, err
		}
	}
	return started, nil
}

func countSubscriptions(trucks []offlineTruck) (count int) {
	for _, truck := range trucks {
		count += truck.GetFeedStatus().SubscriptionCount
	}
	return count
}

func runWorker(ctx context.Context) error {
	input := bufio.NewReader(os.Stdin)
	line, err := input.ReadBytes('\n')
	var task workerTask
	if err = errors.Join(err, json.Unmarshal(line, &task)); err != nil {
		return fmt.Errorf("the task is %q: %w", line, err)
	}
	trucks := make([]offlineTruck, task.Count)
	var group errgroup.Group
	group.SetLimit(50)
	for index := range trucks {
		group.Go(func() (err error) {
			trucks[index], err = startOfflineTruck(ctx, &task, task.FirstTruck+index)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Println("offline")
	if _, err := input.ReadBytes('\n'); err != nil {
		return err
	}
	group.SetLimit(-1)
	delays, startCount := delayTally{counts: map[string]int{}}, countSubscriptions(trucks)
	for index, truck := range trucks {
		group.Go(func() error {
			time.Sleep(*returnSpread * time.Duration(index) / time.Duration(len(trucks)))
			truck.restore()
			return truck.outbox.Flush(ctx, delays.add)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if task.FirstTruck == 0 {
		log.Printf("the first %d trucks have subscribed %d times; their seconds of delay: %v",
			len(trucks), countSubscriptions(trucks)-startCount, delays.counts)
	}
	fmt.Println("flushed")
	_, _ = input.ReadBytes('\n') // the trucks keep their feeds until the run ends
	return nil
}
