package compat

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/tests/v3/robustness/client"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/traffic"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest"
	"golang.org/x/time/rate"

	"github.com/delvane/peerlog/compat/internal/cluster"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// trafficPhase is the time before the leader is killed, while it is down, and after its restart.
const trafficPhase = 2 * time.Second

// TestRobustness runs the traffic of etcd's robustness suite across a leader
// kill, and checks the history with that suite's model and validator.
func TestRobustness(t *testing.T) {
	for name, workload := range map[string]traffic.Traffic{"etcd": traffic.EtcdPutDeleteLease, "kubernetes": traffic.Kubernetes} {
		t.Run(name, func(t *testing.T) {
			peerlog := startPeerlog(t, cluster.PeerlogOptions{})
			reports := recordTraffic(t, peerlog, workload)
			leader, _ := waitForLeader(t, peerlog)
			peerlog.Stop()
			persisted := append(convertToRequests(readCommittedWrites(t, leader)), listUndecidedRequests(reports)...)
			check := func(logger *zap.Logger) validate.RobustnessResult {
				return validate.ValidateAndReturnVisualize(logger, validate.Config{ExpectRevisionUnique: workload.ExpectUniqueRevision()}, reports, persisted, time.Minute)
			}

			// A skipped check has an empty status, which Result.Error accepts.
			result := check(zaptest.NewLogger(t, zaptest.Level(zap.WarnLevel)))
			require.NoError(t, result.Error())
			require.Equal(t, validate.Success, result.Linearization.Status)
			require.Equal(t, validate.Success, result.Watch.Status)
			require.Equal(t, validate.Success, result.Serializable.Status)

			events, pastReads := collectObservations(reports)
			t.Logf("%d requests persisted, %d watch events, %d past-revision reads", len(persisted), len(events), len(pastReads))
			require.Greater(t, len(events), 100)
			require.Greater(t, len(pastReads), 0)

			// Both checks must notice a wrong answer.
			events[0].Value = model.ToValueOrHash("corrupt")
			pastReads[0].Range.Count++
			result = check(zap.NewNop())
			require.Equal(t, validate.Failure, result.Watch.Status)
			require.Equal(t, validate.Failure, result.Serializable.Status)
		})
	}
}

func recordTraffic(t *testing.T, peerlog *cluster.Peerlog, workload traffic.Traffic) []report.ClientReport {
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	endpoints, logger, ids, baseTime := peerlog.GetEndpoints(), zap.NewNop(), identity.NewIDProvider(), time.Now()
	trafficClients, watchClients := client.NewSet(ids, baseTime), client.NewSet(ids, baseTime)
	defer trafficClients.Close()
	defer watchClients.Close()
	require.NoError(t, traffic.CheckEmptyDatabaseAtStart(ctx, logger, endpoints, trafficClients))

	finalRevision, watchResult := make(chan int64, 1), make(chan error, 1)
	go func() {
		watchResult <- client.CollectClusterWatchEvents(ctx, client.CollectClusterWatchEventsParam{
			Lg: logger, Endpoints: endpoints, MaxRevisionChan: finalRevision, ClientSet: watchClients,
		})
	}()
	var workers sync.WaitGroup
	finish := make(chan struct{})
	profile, keys, storage := traffic.KeyValueHigh, traffic.NewKeyStore(10, "key"), traffic.NewKubernetesStorage()
	limiter := rate.NewLimiter(rate.Limit(profile.MaximalQPS), profile.BurstableQPS)
	require.NoError(t, traffic.SimulateKeyValueTraffic(ctx, &workers, &profile, endpoints, trafficClients, workload, traffic.RunTrafficLoopParam{
		QPSLimiter: limiter, IDs: ids, LeaseIDStorage: identity.NewLeaseIDStorage(), KeyStore: keys, Storage: storage, Finish: finish,
		NonUniqueRequestConcurrencyLimiter: traffic.NewConcurrencyLimiter(profile.MaxNonUniqueRequestConcurrency),
	}))
	require.NoError(t, traffic.SimulateWatchTraffic(ctx, &workers, &traffic.WatchDefault, endpoints, trafficClients, workload, traffic.RunWatchLoopParam{
		Config: traffic.WatchDefault, QPSLimiter: limiter, KeyStore: keys, Storage: storage, Finish: finish, Logger: logger,
	}))
	require.NoError(t, traffic.SimulateCompactionTraffic(ctx, &workers, &traffic.CompactionDefault, endpoints, trafficClients, workload, traffic.RunCompactLoopParam{
		Period: traffic.CompactionDefault.Period, Finish: finish,
	}))

	time.Sleep(trafficPhase)
	leader, _ := waitForLeader(t, peerlog)
	require.NoError(t, peerlog.Signal(leader, os.Kill))
	killTime := time.Since(baseTime)
	time.Sleep(trafficPhase)
	require.NoError(t, peerlog.Restart(leader))
	time.Sleep(trafficPhase)
	close(finish)
	workers.Wait()
	afterKill := traffic.CalculateStats(trafficClients.Reports(), killTime, time.Since(baseTime))
	require.Greater(t, afterKill.Successes, 100, "successful requests after the kill")

	// A last write gives the watchers an event at the final revision.
	last, err := watchClients.NewClient(endpoints)
	require.NoError(t, err)
	response, err := last.Put(ctx, "tombstone", "true")
	require.NoError(t, err)
	finalRevision <- response.Header.Revision
	require.NoError(t, <-watchResult)
	return slices.Concat(trafficClients.Reports(), watchClients.Reports())
}

// readCommittedWrites returns the changes of each log index, from a stopped
// node's segment files. It does not rely on the watch code under test.
func readCommittedWrites(t *testing.T, node cluster.Node) (writes [][]record.Change) {
	log, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "replica", "log")})
	require.NoError(t, err)
	defer log.Close()
	baseIndex, _ := log.Base()
	lastIndex, _ := log.Last()
	for index := baseIndex + 1; index <= lastIndex; index++ {
		entries, err := log.Read(index, index, 1)
		require.NoError(t, err)
		if len(entries[0].Data) == 0 {
			continue
		}
		batch, err := record.Decode(bytes.Clone(entries[0].Data))
		require.NoError(t, err)
		for _, change := range batch.Changes {
			if change.Kind.IsSystem() {
				continue
			}
			if change.ModIndex > uint64(len(writes)+record.InitialLogIndex) {
				writes = append(writes, nil)
			}
			require.EqualValues(t, len(writes)+record.InitialLogIndex, change.ModIndex)
			writes[len(writes)-1] = append(writes[len(writes)-1], change)
		}
	}
	require.NotEmpty(t, writes)
	return writes
}

// convertToRequests turns effects, which peerlog logs, into requests, which the validator replays.
func convertToRequests(writes [][]record.Change) (requests []model.EtcdRequest) {
	keyLeases := map[string]int64{}
	for _, changes := range writes {
		request := model.EtcdRequest{Type: model.Txn, Txn: &model.TxnRequest{}}
		// The validator attributes a persisted delete to the client that sent one, so a revocation must not look like it.
		if lease := keyLeases[string(changes[0].Key)]; lease != 0 && isRevocation(changes, lease, keyLeases) {
			request = model.EtcdRequest{Type: model.LeaseRevoke, LeaseRevoke: &model.LeaseRevokeRequest{LeaseID: lease}}
		}
		for _, change := range changes {
			key := string(change.Key)
			keyLeases[key] = change.Lease
			operation := model.EtcdOperation{Type: model.DeleteOperation, Delete: model.DeleteOptions{Key: key}}
			if change.Kind == record.KindPut {
				operation = model.EtcdOperation{Type: model.PutOperation, Put: model.PutOptions{Key: key, Value: model.ToValueOrHash(string(change.Value)), LeaseID: change.Lease}}
			}
			if change.Lease != 0 {
				requests = append(requests, model.EtcdRequest{Type: model.LeaseGrant, LeaseGrant: &model.LeaseGrantRequest{LeaseID: change.Lease}})
			}
			if request.Type == model.Txn {
				request.Txn.OperationsOnSuccess = append(request.Txn.OperationsOnSuccess, operation)
			}
		}
		requests = append(requests, request)
	}
	return requests
}

// isRevocation reports whether changes delete exactly the keys of lease.
func isRevocation(changes []record.Change, lease int64, keyLeases map[string]int64) bool {
	remaining := maps.Clone(keyLeases)
	maps.DeleteFunc(remaining, func(_ string, id int64) bool { return id != lease })
	return len(remaining) == len(changes) && !slices.ContainsFunc(changes, func(change record.Change) bool {
		return change.Kind != record.KindDelete || remaining[string(change.Key)] == 0
	})
}

// listUndecidedRequests returns the failed compactions and deletes, in a form
// that changes no key. The effects do not tell whether these applied, and the
// validator assumes that a request missing from the persisted ones did not.
func listUndecidedRequests(reports []report.ClientReport) (requests []model.EtcdRequest) {
	isPut := func(operation model.EtcdOperation) bool { return operation.Type == model.PutOperation }
	for _, clientReport := range reports {
		for _, operation := range clientReport.KeyValue {
			request := operation.Input.(model.EtcdRequest)
			switch {
			case operation.Output.(model.MaybeEtcdResponse).Error == "":
			case request.Type == model.Compact:
				requests = append(requests, request)
			case request.Type == model.Txn && !slices.ContainsFunc(request.Txn.AllOperations(), isPut):
				requests = append(requests, model.EtcdRequest{Type: model.Txn, Txn: &model.TxnRequest{OperationsOnFailure: request.Txn.AllOperations()}})
			}
		}
	}
	return requests
}

// collectObservations returns what the watch check and the past-revision check examine.
func collectObservations(reports []report.ClientReport) (events []*model.WatchEvent, pastReads []model.MaybeEtcdResponse) {
	for _, clientReport := range reports {
		for _, watch := range clientReport.Watch {
			for _, response := range watch.Responses {
				for index := range response.Events {
					events = append(events, &response.Events[index])
				}
			}
		}
		for _, operation := range clientReport.KeyValue {
			request, response := operation.Input.(model.EtcdRequest), operation.Output.(model.MaybeEtcdResponse)
			if request.Type == model.Range && request.Range.Revision != 0 && response.Range != nil && request.Range.Revision < response.Revision {
				pastReads = append(pastReads, response)
			}
		}
	}
	return events, pastReads
}
