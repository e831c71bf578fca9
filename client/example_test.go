package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/delvane/peerlog/client"
)

// A dispatcher assigns a route, and changes it only if no one else has.
func Example_assignRoute() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	if _, err := cluster.Put(ctx, "truck/7/route", []byte("north loop")); err != nil {
		log.Panic(err)
	}
	route, err := cluster.Get(ctx, "truck/7/route")
	if err != nil {
		log.Panic(err)
	}
	for _, change := range []string{"south loop", "east loop"} {
		switch _, err := cluster.CompareAndSwap(ctx, route.Key, route.ModIndex, []byte(change)); {
		case err == nil:
			fmt.Printf("changed %s to %s\n", route.Value, change)
		case errors.Is(err, client.ErrCompareFailed):
			fmt.Printf("did not assign %s: the route has changed\n", change)
		default:
			log.Panic(err)
		}
	}
	// Output:
	// changed north loop to south loop
	// did not assign east loop: the route has changed
}

// One truck at a time has a job, until its lease ends. The transaction needs no request ID: a truck
// that got ErrUnknownOutcome repeats it and reads the owner. With an ID it would get its first
// result again, even after the claim has expired.
func Example_claimJob() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	for _, truck := range []string{"truck-7", "truck-8", "truck-7"} {
		lease, err := cluster.NewLease(ctx, 30*time.Second)
		if err != nil {
			log.Panic(err)
		}
		result, err := cluster.Txn(ctx, client.Txn{
			If:   []client.Compare{client.Missing("job/42/owner")},
			Then: []client.Op{client.OpPut("job/42/owner", []byte(truck)).WithLease(lease.ID())},
			Else: []client.Op{client.OpGet("job/42/owner")},
		})
		if err != nil {
			log.Panic(err)
		}
		if result.Succeeded {
			fmt.Println(truck, "claimed the job")
			continue
		}
		fmt.Printf("%s found the owner %s\n", truck, result.Results[0].KeyValues[0].Value)
		if err := lease.Revoke(ctx); err != nil {
			log.Panic(err)
		}
	}
	// Output:
	// truck-7 claimed the job
	// truck-8 found the owner truck-7
	// truck-7 found the owner truck-7
}

// A request ID records a payment once, however often its sender repeats it.
func Example_recordPaymentOnce() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	for _, amount := range []string{"120", "120", "95"} {
		var isReplay bool
		_, err := cluster.Append(ctx, "payment/9", []byte(amount),
			client.RequestID("payment-9"), client.ReportReplay(&isReplay))
		switch {
		case errors.Is(err, client.ErrRequestIDConflict):
			fmt.Println("refused", amount, "because the ID belongs to another payment")
		case err != nil:
			log.Panic(err)
		case isReplay:
			fmt.Println("had already recorded", amount)
		default:
			fmt.Println("recorded", amount)
		}
	}
	// Output:
	// recorded 120
	// had already recorded 120
	// refused 95 because the ID belongs to another payment
}

// A consumer commits its work together with its cursor, so it handles each event exactly once,
// also if it restarts between two events of one transaction.
func Example_consumeLog() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	deliveries := []client.Op{client.OpAppend("delivered/1", nil), client.OpAppend("delivered/2", nil)}
	if _, err := cluster.Txn(ctx, client.Txn{Then: deliveries}); err != nil {
		log.Panic(err)
	}
	for range deliveries { // each round is one run of the consumer
		saved, err := cluster.Get(ctx, "billing/cursor")
		if err != nil && !errors.Is(err, client.ErrKeyNotFound) {
			log.Panic(err)
		}
		cursor, err := client.ParseCursor(string(saved.Value))
		if err != nil {
			log.Panic(err)
		}
		for event, err := range cluster.FollowLogFrom(ctx, client.Prefix("delivered/"), cursor) {
			if err != nil {
				log.Panic(err)
			}
			result, err := cluster.Txn(ctx, client.Txn{
				// The compare stops a second consumer from billing the same event.
				If: []client.Compare{client.ModIndex("billing/cursor").Equal(saved.ModIndex)},
				Then: []client.Op{
					client.OpAppend("billing/invoice", []byte(event.Key)),
					client.OpPut("billing/cursor", []byte(event.Cursor.String())),
				},
			})
			if err != nil || !result.Succeeded {
				log.Panic("cannot save the cursor: ", err)
			}
			saved.ModIndex = result.LogIndex
			fmt.Println("billed", event.Key)
			break // as if the process restarted
		}
	}
	// Output:
	// billed delivered/1
	// billed delivered/2
}

// A truck sends its positions without waiting for each, and the log has them in order.
func Example_appendInOrder() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	// The watch has every write that begins after this call.
	events := cluster.Watch(ctx, client.Key("truck/7/position"), client.WithAppended())
	order, positions := cluster.NewOrder(), []string{"depot", "bridge", "harbor"}
	for _, position := range positions {
		txn := client.Txn{Then: []client.Op{client.OpAppend("truck/7/position", []byte(position))}}
		cluster.TxnAsync(ctx, txn, func(_ client.TxnResult, err error) {
			if err != nil {
				log.Panic(err)
			}
		}, client.InOrder(order))
	}
	// A blocking write of the order also waits for those before it.
	if _, err := cluster.Append(ctx, "truck/7/position", []byte("parked"), client.InOrder(order)); err != nil {
		log.Panic(err)
	}
	for event, err := range events {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(string(event.Value))
		if string(event.Value) == "parked" {
			break
		}
	}
	// Output:
	// depot
	// bridge
	// harbor
	// parked
}

// A guarded write applies only while the lock is held, however long its holder was paused.
func Example_holdDockLock() {
	ctx := context.Background()
	cluster, err := client.Open(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	lock, err := cluster.Lock(ctx, "lock/dock-3", 30*time.Second)
	if err != nil {
		log.Panic(err)
	}
	// lock.Context() ends if the lock may be lost.
	_, err = cluster.Put(lock.Context(), "dock/3", []byte("loading truck-7"), client.If(lock.Guard()))
	fmt.Println("while held:", err)
	if err := lock.Unlock(ctx); err != nil {
		log.Panic(err)
	}
	_, err = cluster.Put(ctx, "dock/3", []byte("stale"), client.If(lock.Guard()))
	fmt.Println("after the release:", err)
	// Output:
	// while held: <nil>
	// after the release: not applied: compare failed
}

// A truck lists its keys on its own leaf, and follows them from that log index.
func Example_followTruckPrefix() {
	ctx := context.Background()
	config, err := client.LoadConfig(os.Getenv("PEERLOG_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	config.Node = "leaf-1"
	cluster, err := client.New(config)
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()

	written, err := cluster.Put(ctx, "truck/1/stop/1", []byte("depot"))
	if err != nil {
		log.Panic(err)
	}
	stops := client.Prefix("truck/1/stop/")
	current, err := cluster.List(ctx, stops, client.Local(), client.MinIndex(written))
	if err != nil {
		log.Panic(err)
	}
	for _, stop := range current.KeyValues {
		fmt.Printf("have %s = %s\n", stop.Key, stop.Value)
	}

	// Meanwhile, the dispatcher changes the stops.
	if _, err := cluster.Txn(ctx, client.Txn{Then: []client.Op{client.OpPut("truck/1/stop/2", []byte("harbor")), client.OpDelete("truck/1/stop/1")}}); err != nil {
		log.Panic(err)
	}

	for event, err := range cluster.Watch(ctx, stops, client.FromIndex(current.LogIndex+1)) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(event.Type, event.Key)
		if event.Type == client.EventDelete {
			break
		}
	}
	// Output:
	// have truck/1/stop/1 = depot
	// put truck/1/stop/2
	// delete truck/1/stop/1
}
