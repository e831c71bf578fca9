package main

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/delvane/peerlog/client"
)

const (
	claimTTL    = 10 * time.Second
	maxAttempts = 5
)

// orderJob queues a job once, however often it is repeated within the 24 hours of its request ID.
func orderJob(ctx context.Context, cluster *client.Client, job, destination string) error {
	_, err := cluster.Put(ctx, "jobs/"+job, []byte(destination), client.RequestID("order-"+job))
	return err
}

// assignJobs ends each claim in the transaction that extends the route, so a crash neither loses nor repeats a job.
func assignJobs(ctx context.Context, cluster *client.Client, truck string) error {
	for {
		claim, err := cluster.Claim(ctx, "jobs/", "assigning/", claimTTL,
			client.Wait(), client.MaxAttempts(maxAttempts, "failed/"))
		if err != nil {
			return err
		}
		stop := client.OpPut("truck/"+truck+"/route/"+path.Base(claim.JobKey), claim.Value)
		// A failed compare means that the claim has expired, and that its job is in the queue again.
		if err := claim.Complete(ctx, stop); err != nil && !errors.Is(err, client.ErrCompareFailed) {
			return err
		}
	}
}

// deliverJobs uses only the truck's leaf, so it needs no connection to the cluster.
func deliverJobs(ctx context.Context, cluster *client.Client, truck string) error {
	route := client.Prefix("truck/" + truck + "/route/")
	page, err := cluster.List(ctx, route, client.Local())
	if err != nil {
		return err
	}
	for _, stop := range page.KeyValues {
		if err := queueDelivery(ctx, cluster, truck, stop); err != nil {
			return err
		}
	}
	for event, err := range cluster.Watch(ctx, route, client.FromIndex(page.LogIndex+1)) {
		if err == nil && event.Type == client.EventPut {
			err = queueDelivery(ctx, cluster, truck, event.KeyValue)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// queueDelivery may run twice for one stop, because the leaf keeps that key until the upload. The request ID then
// makes the second write a retry of the first, and the compare covers a retry after the ID has expired.
func queueDelivery(ctx context.Context, cluster *client.Client, truck string, stop client.KeyValue) error {
	job := path.Base(stop.Key)
	delivery := client.Txn{
		If:   []client.Compare{client.ModIndex(stop.Key).Equal(stop.ModIndex)},
		Then: []client.Op{client.OpDelete(stop.Key), client.OpAppend("truck/"+truck+"/done/"+job, stop.Value)},
	}
	_, err := cluster.Outbox().Queue(ctx, delivery, client.RequestID("deliver-"+job))
	return err
}

// billDeliveries commits each invoice with the group's cursor, so it is written exactly once.
func billDeliveries(ctx context.Context, cluster *client.Client) error {
	createInvoice := func(event client.Event) ([]client.Op, error) {
		return []client.Op{client.OpAppend("invoice/"+path.Base(event.Key), event.Value)}, nil
	}
	return cluster.ConsumeGroup(ctx, client.Group{Name: "billing"}, client.Prefix("truck/"), createInvoice,
		client.Match("truck/*/done/"), client.OnlyAppended(), client.FromOldest())
}
