package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/network/transport"
)

// Client is a connection to a cluster. It is safe for concurrent use, and one
// is enough for a process: concurrent requests are batched.
type Client struct {
	transport  *transport.Transport
	rpc        *rpc.Client
	spare      *rpc.Spare
	outbox     *outboxLink
	fenceFiles *fenceFiles // nil without Config.SharesWriteFence

	ctx    context.Context // ends in Close
	cancel context.CancelCauseFunc
	// mutex orders the start of a goroutine against Close.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
	// discardedLeases has each *Lease whose revocation discard has started, until that ends.
	discardedLeases sync.Map
	committers      committerSet
	// expectsAdmission is set while a repetition of the key's rotation is pending or has succeeded.
	expectsAdmission atomic.Bool
}

// Open returns a client for the configuration file at path.
func Open(path string) (*Client, error) {
	config, err := LoadConfig(path)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New returns a client, which connects on its first request.
func New(config Config) (*Client, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	privateKey, err := config.loadPrivateKey()
	if err != nil {
		return nil, err
	}
	transportConfig := transport.Config{PrivateKey: privateKey, ClusterID: config.ClusterID, Role: membership.RoleClient, Logger: config.Logger}
	transportConfig.FollowsRotations = true
	var fences *fenceFiles
	if config.PeerCacheFile != "" || config.KeyFile != "" {
		cache := transport.NewClientCache(config.PeerCacheFile, config.KeyFile, config.ClusterID)
		transportConfig.PeerCache = cache
		if config.SharesWriteFence {
			fences = loadFenceFiles(string(cache))
		}
	}
	if config.Dial != nil {
		transportConfig.Network = dialNetwork(config.Dial)
	} else {
		transportConfig.Network = transport.NewProxyNetwork(config.DialProxy)
	}
	rpcConfig := rpc.Config{NodeOnly: config.NodeOnly, RetryTimeout: config.RetryTimeout.Duration, Logger: config.Logger}
	rpcConfig.LossRemedy, rpcConfig.IsMetered = config.LossRemedy, config.Metered
	if fences != nil {
		rpcConfig.InheritedFences = fences.loaded
		rpcConfig.HasLinkedFence = true
		rpcConfig.PrepareWrite = fences.own.prepareWrite
	}
	for _, seed := range config.Seeds {
		transportConfig.Seeds = append(transportConfig.Seeds, transport.Seed(seed))
		if seed.Role != RoleRelay {
			rpcConfig.Seeds = append(rpcConfig.Seeds, seed.Key)
		}
	}
	if rpcConfig.Node, err = identity.ParseKey(config.Node); err != nil { // a name is shorter than a key
		rpcConfig.Node, rpcConfig.NodeName = identity.Key{}, config.Node
	}
	node, isListed := config.findOfflineNode(rpcConfig.NodeName, rpcConfig.Node)
	if isListed && !slices.Contains(rpcConfig.Seeds, node.Key) {
		rpcConfig.OfflineNode, transportConfig.Seeds = node.Key, append(transportConfig.Seeds, transport.Seed(node))
	}
	transportConfig.OfflineNode = rpcConfig.OfflineNode
	rpcConfig.IsNodeLeaf = config.isLeaf(cmp.Or(rpcConfig.OfflineNode, rpcConfig.Node))
	keyed, err := startTransport(transportConfig)
	if err != nil {
		return nil, err
	}
	rpcConfig.Transport, rpcConfig.OnMembers = keyed, keyed.SetMembers
	c := &Client{transport: keyed, fenceFiles: fences}
	rpcConfig.ExpectsAdmission = c.expectsAdmission.Load
	c.rpc = rpc.New(rpcConfig)
	if fences != nil {
		fences.own.path = fences.getProcessFencePath(c.rpc.GetFence().ID)
	}
	c.spare = rpc.NewSpare(c.rpc)
	c.outbox = newOutboxLink(c, &config, privateKey)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	if len(privateKey.GetRotationProof()) > 0 {
		c.startGoroutine(func() { c.repeatRotations(privateKey, transportConfig.Network) })
	}
	return c, nil
}

func startTransport(config transport.Config) (*transport.Transport, error) {
	keyed, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	if err := keyed.Start(); err != nil {
		keyed.Close()
		return nil, err
	}
	return keyed, nil
}

// Close fails pending requests and watches with [ErrClosed] and stops renewing
// leases, which then expire. It must not be called from a callback of [Client.TxnAsync].
func (c *Client) Close() error {
	c.waitForDiscardedLeases()
	c.mutex.Lock()
	c.cancel(ErrClosed)
	c.mutex.Unlock()
	c.rpc.Close()
	c.goroutines.Wait()
	return errors.Join(c.saveFences(), c.spare.Close(), c.transport.Close())
}

// startGoroutine runs task, which must end with c.ctx, unless the client is closed.
func (c *Client) startGoroutine(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.goroutines.Go(task)
	}
}

func (c *Client) execute(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	return c.executeOn(ctx, PublicKey{}, request)
}

// executeOn sends a read to node, or if that is zero to the node that serves reads.
func (c *Client) executeOn(ctx context.Context, node PublicKey, request *protocol.Request) (*protocol.Response, error) {
	response, err := c.rpc.OnNode(node).Execute(ctx, request)
	if err == nil {
		err = checkResponse(request, response)
	}
	return response, convertError(err, request.NeedsLeader())
}

var errIncompleteResponse = protocol.Errorf(protocol.CodeUnknownOutcome, "the node's response lacks the result of the request")

// checkResponse verifies the fields that callers dereference, since a leaf is not trusted.
func checkResponse(request *protocol.Request, response *protocol.Response) error {
	isComplete := true
	switch request.Kind {
	case protocol.KindTxn:
		branch := request.Txn.Else
		if response.Txn != nil && response.Txn.Succeeded {
			branch = request.Txn.Then
		}
		isComplete = response.Txn != nil && len(response.Txn.Results) == len(branch) && (response.Txn.Succeeded || len(request.Txn.Compares) > 0)
	case protocol.KindGrantLease, protocol.KindRenewLease, protocol.KindGetLease:
		isComplete = response.Lease != nil
	case protocol.KindListMembers, protocol.KindChangeMembers:
		isComplete = response.Members != nil
	case protocol.KindGetStateHash:
		isComplete = response.StateHash != nil
	}
	if !isComplete {
		return errIncompleteResponse
	}
	return nil
}
