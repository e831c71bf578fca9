package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/lni/dragonboat/v4"
	dragonboatclient "github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
)

const (
	// replicaVariable holds a replicaConfig, and makes this executable a Dragonboat replica.
	replicaVariable        = "PEERBENCH_REPLICA"
	shardID                = 1
	dragonboatSessionCount = 4
)

type replicaConfig struct {
	Index          int
	ControlAddress string
	RaftAddresses  []string
	UsesSnappy     bool
}

// runReplica serves until the process is killed. It uses the faster log store,
// and no snapshots, TLS or deduplication.
func runReplica(encodedConfig string) error {
	var replica replicaConfig
	if err := json.Unmarshal([]byte(encodedConfig), &replica); err != nil {
		return err
	}
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir: fmt.Sprint("replica", replica.Index), RaftAddress: replica.RaftAddresses[replica.Index], RTTMillisecond: 10,
		Expert: config.ExpertConfig{LogDBFactory: tan.Factory},
	})
	if err != nil {
		return err
	}
	members := map[uint64]dragonboat.Target{}
	for index, address := range replica.RaftAddresses {
		members[uint64(index+1)] = address
	}
	// The long election timeout keeps the leader, and with it the load, in one process.
	shard := config.Config{ShardID: shardID, ReplicaID: uint64(replica.Index + 1), ElectionRTT: 200, HeartbeatRTT: 3, CheckQuorum: true, PreVote: true}
	if replica.UsesSnappy {
		shard.EntryCompressionType = config.Snappy
	}
	if err := host.StartReplica(members, false, func(uint64, uint64) statemachine.IStateMachine { return mapStateMachine{} }, shard); err != nil {
		return err
	}
	sessions := make([]session, dragonboatSessionCount)
	for index := range sessions {
		opened := &dragonboatSession{host: host, session: host.GetNoOPSession(shardID), proposals: make(chan proposal, maxWindow)}
		go opened.completeProposals()
		sessions[index] = opened
	}
	handleCall("/leader", func(*http.Request) (any, error) {
		leaderID, _, isKnown, err := host.GetLeaderID(shardID)
		if err == nil && !isKnown {
			err = errors.New("no leader is known")
		}
		return int(leaderID) - 1, err
	})
	handleCall("/step", func(request *http.Request) (any, error) {
		var s step
		if err := json.NewDecoder(request.Body).Decode(&s); err != nil {
			return nil, err
		}
		return runStep(request.Context(), sessions, s)
	})
	return (&http.Server{Addr: replica.ControlAddress, ReadHeaderTimeout: time.Minute}).ListenAndServe()
}

func handleCall(path string, call func(*http.Request) (any, error)) {
	http.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		reply, err := call(request)
		if err == nil {
			err = json.NewEncoder(writer).Encode(reply)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

type proposal struct {
	state *dragonboat.RequestState
	done  func(error)
}

// dragonboatSession proposes asynchronously, which costs less than a goroutine per SyncPropose.
type dragonboatSession struct {
	host      *dragonboat.NodeHost
	session   *dragonboatclient.Session
	proposals chan proposal
}

// putAsync proposes the value alone, since it starts with the key. Propose copies it.
func (s *dragonboatSession) putAsync(_ context.Context, _ string, value []byte, done func(error)) {
	if state, err := s.host.Propose(s.session, value, requestTimeout); err != nil {
		done(err)
	} else {
		s.proposals <- proposal{state, done}
	}
}

func (s *dragonboatSession) completeProposals() {
	for pending := range s.proposals {
		var err error
		if outcome := <-pending.state.AppliedC(); !outcome.Completed() {
			err = errors.New("the proposal did not complete")
		}
		pending.state.Release()
		pending.done(err)
	}
}

func (*dragonboatSession) flush(context.Context) {}

func (s *dragonboatSession) get(ctx context.Context, key string) ([]byte, error) {
	found, err := s.host.SyncRead(ctx, shardID, key)
	value, _ := found.([]byte)
	return value, err
}

// mapStateMachine keeps the state in memory only.
type mapStateMachine map[string][]byte

func (m mapStateMachine) Update(entry statemachine.Entry) (statemachine.Result, error) {
	value, isFound := m[string(entry.Cmd[:keyBytes])]
	if !isFound {
		value = make([]byte, valueBytes)
		m[string(entry.Cmd[:keyBytes])] = value
	}
	copy(value, entry.Cmd)
	return statemachine.Result{}, nil
}

func (m mapStateMachine) Lookup(key any) (any, error) {
	return append([]byte(nil), m[fmt.Sprint(key)]...), nil
}

func (mapStateMachine) SaveSnapshot(io.Writer, statemachine.ISnapshotFileCollection, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (mapStateMachine) RecoverFromSnapshot(io.Reader, []statemachine.SnapshotFile, <-chan struct{}) error {
	return errors.ErrUnsupported
}

func (mapStateMachine) Close() error { return nil }
