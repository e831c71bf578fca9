package chaos

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

// frontEnd is the part of the API that the Go client and the etcd listener share.
// The errors of both match those of package client.
type frontEnd interface {
	String() string
	execute(context.Context, transaction) (transactionResult, error)
	grantLease(ctx context.Context, ttl time.Duration) (client.LeaseID, error)
	renewLease(context.Context, client.LeaseID) error
	revokeLease(context.Context, client.LeaseID) error
	listLeaseKeys(context.Context, client.LeaseID) ([]string, error)
	acquireLock(ctx context.Context, name string, lease client.LeaseID) (heldLock, error)
	// watch passes each response to receive until an error. The first has no
	// events. A fromIndex of 0 starts after the node's current index.
	watch(ctx context.Context, prefix string, fromIndex uint64, receive func(events []history.Event, lastIndex uint64)) error
}

// transaction is one operation on key: a put if value is set, a delete, or else a read.
type transaction struct {
	key                string
	value              []byte
	isDelete, isPrefix bool
	returnsPrevious    bool
	lease              client.LeaseID
	requestID          string
	// guardKey, if set, must have guardIndex as its create index. With isSwap it is
	// the mod index instead, and a failed compare reads guardKey.
	guardKey   string
	guardIndex uint64
	isSwap     bool
	// etcd has neither minIndex nor maxStaleness.
	isLocal      bool
	minIndex     uint64
	maxStaleness time.Duration
}

type transactionResult struct {
	succeeded bool
	logIndex  uint64
	keyValues []client.KeyValue
}

type heldLock struct {
	key    string
	token  uint64
	unlock func(context.Context) error
}

// newTransaction returns the transaction of a recorded request. expectedModIndex is the index of request.ExpectedWriteID.
func newTransaction(request history.Request, expectedModIndex uint64) transaction {
	txn := transaction{key: request.Key, isLocal: request.Kind == history.LocalRead, minIndex: request.MinIndex, maxStaleness: request.MaxStaleness}
	if request.Kind.IsWrite() {
		txn.value = NewValue(request.WriteID)
	}
	if request.Kind == history.CompareAndSwap {
		txn.guardKey, txn.guardIndex, txn.isSwap = request.Key, expectedModIndex, true
	}
	return txn
}

func executeWithin(ctx context.Context, timeout time.Duration, f frontEnd, txn transaction) history.Result {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := f.execute(ctx, txn)
	result := history.Result{Outcome: GetOutcome(err), Err: err, LogIndex: reply.logIndex, CompareFailed: err == nil && !reply.succeeded}
	if found := reply.keyValues; len(found) > 0 {
		result.Observed = ParseVersion(found[0].Value, found[0].ModIndex, found[0].Version)
	}
	return result
}

// executeRecorded makes one attempt at a put or a read.
func (r *Run) executeRecorded(ctx context.Context, timeout time.Duration, f frontEnd, request history.Request) history.Result {
	finish := r.Recorder.Begin(request)
	result := executeWithin(ctx, timeout, f, newTransaction(request, 0))
	finish(result)
	return result
}

func newEvent(key string, value []byte, modIndex, putCount uint64, isDelete bool) history.Event {
	if isDelete {
		return history.Event{Key: key, Version: history.Version{ModIndex: modIndex}}
	}
	return history.Event{Key: key, Version: ParseVersion(value, modIndex, putCount)}
}

// nativeFrontEnd is a Go client on a host of its own.
type nativeFrontEnd struct {
	name   string
	client *client.Client
	host   *netproxy.Host
	// observer, if not nil, checks the client's local reads.
	observer *history.Observer
}

// newNativeFrontEnd returns a client whose reads and watches use only n, or any node if n is nil.
func (r *Run) newNativeFrontEnd(name, site string, n *Node, configure ...func(*client.Config)) *nativeFrontEnd {
	if n != nil {
		name += "-of-" + n.Name
		configure = append(configure, func(config *client.Config) { config.Node, config.NodeOnly = n.Name, true })
	}
	created, host := r.NewClient(name, site, configure...)
	report := func(violation history.Violation) { r.Failf(violation.Check, "%s", violation.Message) }
	return &nativeFrontEnd{
		name:     name,
		client:   created,
		host:     host,
		observer: history.NewObserver(name, report),
	}
}

// beginObservation must precede t. The caller passes the log index of a result to finish.
func (f *nativeFrontEnd) beginObservation(t transaction) (finish func(logIndex uint64)) {
	isWrite := t.value != nil || t.isDelete
	switch {
	case f.observer == nil:
		return func(uint64) {}
	case t.isLocal && !isWrite:
		return f.observer.BeginRead("local read").FinishKeys
	default:
		return func(logIndex uint64) { f.observer.ObserveLogIndex("transaction", logIndex) }
	}
}

func (f *nativeFrontEnd) String() string { return "Go client " + f.name }

func (f *nativeFrontEnd) execute(ctx context.Context, t transaction) (transactionResult, error) {
	keys := client.Key(t.key)
	if t.isPrefix {
		keys = client.Prefix(t.key)
	}
	operation := client.OpList(keys)
	if t.value != nil {
		operation = client.OpPut(t.key, t.value).WithLease(t.lease)
	} else if t.isDelete {
		operation = client.OpDeleteRange(keys)
	}
	if t.returnsPrevious {
		operation = operation.WithPrevious()
	}
	txn := client.Txn{Then: []client.Op{operation}}
	if t.isSwap {
		txn.If, txn.Else = []client.Compare{client.ModIndex(t.guardKey).Equal(t.guardIndex)}, []client.Op{client.OpGet(t.guardKey)}
	} else if t.guardKey != "" {
		txn.If = []client.Compare{client.CreateIndex(t.guardKey).Equal(t.guardIndex)}
	}
	options := []client.TxnOption{client.RequestID(t.requestID), client.MinIndex(t.minIndex)}
	if t.maxStaleness > 0 {
		options = append(options, client.MaxStaleness(t.maxStaleness))
	} else if t.isLocal {
		options = append(options, client.Local())
	}
	finishObservation := f.beginObservation(t)
	reply, err := f.client.Txn(ctx, txn, options...)
	if err == nil {
		finishObservation(reply.LogIndex)
	}
	result := transactionResult{succeeded: reply.Succeeded, logIndex: reply.LogIndex}
	if len(reply.Results) > 0 {
		result.keyValues = reply.Results[0].KeyValues
	}
	return result, err
}

func (f *nativeFrontEnd) grantLease(ctx context.Context, ttl time.Duration) (client.LeaseID, error) {
	info, err := f.client.GrantLease(ctx, ttl)
	return info.ID, err
}

func (f *nativeFrontEnd) renewLease(ctx context.Context, lease client.LeaseID) error {
	_, err := f.client.RenewLease(ctx, lease)
	return err
}

func (f *nativeFrontEnd) revokeLease(ctx context.Context, lease client.LeaseID) error {
	return f.client.RevokeLease(ctx, lease)
}

func (f *nativeFrontEnd) listLeaseKeys(ctx context.Context, lease client.LeaseID) ([]string, error) {
	info, err := f.client.GetLease(ctx, lease)
	return info.Keys, err
}

// acquireLock also makes the client renew the lease for as long as it can.
func (f *nativeFrontEnd) acquireLock(ctx context.Context, name string, id client.LeaseID) (heldLock, error) {
	lease, err := f.client.ResumeLease(ctx, id)
	if err != nil {
		return heldLock{}, err
	}
	lock, err := lease.Lock(ctx, name)
	if err != nil {
		return heldLock{}, err
	}
	return heldLock{lock.Key(), lock.Token(), lock.Unlock}, nil
}

func (f *nativeFrontEnd) watch(ctx context.Context, prefix string, fromIndex uint64, receive func([]history.Event, uint64)) error {
	batches := f.client.WatchBatches(ctx, client.Prefix(prefix), client.FromIndex(fromIndex),
		client.WithProgress(watchProgressInterval), client.WithAppended(), client.WithMemberChanges())
	for batch, err := range batches {
		if err != nil {
			return err
		}
		events := make([]history.Event, len(batch.Events))
		for index, event := range batch.Events {
			events[index] = newEvent(event.Key, event.Value, event.ModIndex, event.Version, event.Type == client.EventDelete)
			events[index].IsAppended = event.Type == client.EventAppend
			if event.Type == client.EventMemberChange {
				events[index] = NewMemberEvent(event)
			}
		}
		if f.observer != nil && len(events) > 0 {
			f.observer.ObserveLogIndex("watch event", events[len(events)-1].ModIndex)
		}
		receive(events, batch.LogIndex)
	}
	return errSilentWatchEnd
}

// NewMemberEvent records a member change as an appended event. Its key names the member, and is under no prefix.
func NewMemberEvent(event client.Event) history.Event {
	key := "\xffmember " + cmp.Or(event.Member.After, event.Member.Before).Name
	return history.Event{Key: key, Version: history.Version{ModIndex: event.ModIndex}, IsAppended: true}
}

var errSilentWatchEnd = errors.New("the watch ended with no error")
