package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	pollInterval = 25 * time.Millisecond
	// pollTimeout keeps a paused node from stalling a poll of several nodes.
	pollTimeout = time.Second
)

// Status holds the stable fields of a node's /status.
type Status struct {
	Role           membership.Role        `json:"role"`
	IsLeader       bool                   `json:"is_leader"`
	Term           uint64                 `json:"term"`
	LogIndex       uint64                 `json:"log_index"`
	Upstream       string                 `json:"upstream"`
	HandshakeCount uint64                 `json:"handshake_count"`
	Peers          []transport.PeerStatus `json:"peers"`
	// Document is the whole reply.
	Document json.RawMessage `json:"-"`
}

// Fetch returns the body of an HTTP path of the node, such as "/metrics". A status other than 200 is an error.
func (n *Node) Fetch(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTPAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s returned %s: %s", n.Name, path, response.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}

// GetStatus fetches the node's /status.
func (n *Node) GetStatus(ctx context.Context) (Status, error) {
	var status Status
	var err error
	if status.Document, err = n.Fetch(ctx, "/status"); err == nil {
		err = json.Unmarshal(status.Document, &status)
	}
	return status, err
}

// GetStatuses fetches the statuses of nodes concurrently. It omits nodes that are paused or do not answer within a second.
func GetStatuses(ctx context.Context, nodes ...*Node) map[*Node]Status {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	statuses := map[*Node]Status{}
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for _, n := range nodes {
		if n.IsPaused() {
			continue
		}
		fetches.Go(func() {
			if status, err := n.GetStatus(ctx); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[n] = status
			}
		})
	}
	fetches.Wait()
	return statuses
}

// SelectPossibleVoters returns the voters and the standbys among nodes.
func SelectPossibleVoters(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.ObeysFloor() })
}

// WaitForLeader returns the voter that leads in the highest term that any voter reports.
func (c *Cluster) WaitForLeader(ctx context.Context) (*Node, error) {
	for {
		var leader *Node
		var leaderTerm, highestTerm uint64
		for voter, status := range GetStatuses(ctx, SelectPossibleVoters(c.Nodes)...) {
			highestTerm = max(highestTerm, status.Term)
			if status.IsLeader && status.Term >= leaderTerm {
				leader, leaderTerm = voter, status.Term
			}
		}
		if leader != nil && leaderTerm == highestTerm {
			return leader, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no voter leads in the highest term, %d: %w", highestTerm, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// WaitUntilReady waits until /readyz has succeeded on each of nodes. It fails at once if one of them crashes.
func WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	var lastError error
	for pending := nodes; len(pending) > 0; {
		_, err := pending[0].Fetch(ctx, "/readyz")
		if err == nil {
			pending, lastError = pending[1:], nil
			continue
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		for _, n := range nodes {
			if err := n.CheckNotCrashed(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w; see %s): %w", pending[0].Name, lastError, pending[0].LogPath, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// WaitForLogIndex waits until each of nodes has applied logIndex.
func WaitForLogIndex(ctx context.Context, logIndex uint64, nodes ...*Node) error {
	for _, n := range nodes {
		var reachedIndex uint64
		for {
			if status, err := n.GetStatus(ctx); err == nil {
				reachedIndex = status.LogIndex
			}
			if reachedIndex >= logIndex {
				break
			}
			if err := n.CheckNotCrashed(); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%s is at log index %d, expected %d: %w", n.Name, reachedIndex, logIndex, ctx.Err())
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}
