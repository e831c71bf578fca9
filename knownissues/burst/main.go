// Command burst submits many asynchronous puts with no deadline, for the known issues that need a Go client.
// It prints its result as JSON, and exits with 1 only if it cannot start the burst.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
)

var (
	writeCount = flag.Int("writes", 1, "number of puts")
	valueBytes = flag.Int("value-bytes", 8, "size of each value")
	lockTTL    = flag.Duration("lock-ttl", 0, "TTL of a lock to hold during the burst; 0 takes no lock")
	startDelay = flag.Duration("start-delay", 0, "delay between the lock and the burst")
)

// result is printed after the last put, the first failed put or the loss of the lock.
type result struct {
	Seconds    float64 `json:"seconds"`
	WriteError string  `json:"write_error"`
	IsLockLost bool    `json:"is_lock_lost"`
}

func main() {
	flag.Parse()
	outcome, err := runBurst(context.Background())
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(outcome)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runBurst(ctx context.Context) (result, error) {
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		return result{}, err
	}
	c, err := client.New(config)
	if err != nil {
		return result{}, err
	}
	var lockDone <-chan struct{}
	if *lockTTL > 0 {
		lock, err := c.Lock(ctx, "lock/"+rand.Text(), *lockTTL)
		if err != nil {
			return result{}, err
		}
		lockDone = lock.Done()
		time.Sleep(*startDelay)
	}

	var outcome result
	startTime := time.Now()
	select {
	case err := <-submitPuts(ctx, c):
		if err != nil {
			outcome.WriteError = err.Error()
		}
	case <-lockDone:
		outcome.IsLockLost = true
	}
	outcome.Seconds = time.Since(startTime).Seconds()
	return outcome, nil
}

// submitPuts returns a channel with the error of the first failed put, or with nil after the last put.
func submitPuts(ctx context.Context, c *client.Client) <-chan error {
	done := make(chan error, 1)
	var finishedCount atomic.Int64
	onResult := func(_ client.TxnResult, err error) {
		if err != nil || finishedCount.Add(1) == int64(*writeCount) {
			select {
			case done <- err:
			default:
			}
		}
	}
	for index := range *writeCount {
		value := make([]byte, *valueBytes)
		_, _ = rand.Read(value) // It never fails.
		put := client.OpPut(fmt.Sprint("burst/", index), value)
		c.TxnAsync(ctx, client.Txn{Then: []client.Op{put}}, onResult)
	}
	return done
}
