package main

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

const (
	etcdSessionCount = 16
	etcdBatchSize    = 16
)

// runEtcd sends batchSize puts in each request, straight to the leader, without TLS.
func runEtcd(ctx context.Context, t trial, batchSize int) error {
	started, err := cluster.StartTunedEtcd(t.executables.Etcd, t.directory, *voterCount, *peerCoreCount)
	if err != nil {
		return err
	}
	defer started.Stop()
	leaderIndex, err := cluster.FindLeader(ctx, started.Endpoints)
	if err != nil {
		return err
	}
	sessions := make([]session, etcdSessionCount)
	for index := range sessions {
		opened, err := cluster.NewClient(started.Endpoints[leaderIndex])
		if err != nil {
			return err
		}
		defer opened.Close()
		sessions[index] = &etcdSession{Client: opened, batchSize: batchSize}
	}
	pids := started.GetPIDs()
	return t.measure(pids[leaderIndex], pids, func(s step) (result, error) { return runStep(ctx, sessions, s) })
}

type etcdSession struct {
	*clientv3.Client
	batchSize int
	puts      []clientv3.Op
	callbacks []func(error)
}

func (s *etcdSession) putAsync(ctx context.Context, key string, value []byte, done func(error)) {
	// etcd refuses a transaction that puts a key twice. The superseded put still counts, in etcd's favour.
	s.puts = slices.DeleteFunc(s.puts, func(put clientv3.Op) bool { return string(put.KeyBytes()) == key })
	s.puts, s.callbacks = append(s.puts, clientv3.OpPut(key, string(value))), append(s.callbacks, done)
	if len(s.callbacks) == s.batchSize {
		s.flush(ctx)
	}
}

func (s *etcdSession) flush(ctx context.Context) {
	if len(s.puts) == 0 {
		return
	}
	request, callbacks := s.puts[0], s.callbacks
	if len(s.puts) > 1 {
		request = clientv3.OpTxn(nil, s.puts, nil)
	}
	s.puts, s.callbacks = nil, nil
	go func() {
		_, err := s.Do(ctx, request)
		for _, done := range callbacks {
			done(err)
		}
	}()
}

func (s *etcdSession) get(ctx context.Context, key string) ([]byte, error) {
	response, err := s.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}
