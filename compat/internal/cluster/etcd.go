package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Etcd is a cluster of etcd processes.
type Etcd struct {
	Group
	Endpoints []string
}

// StartEtcd starts memberCount members with their data in directory. flags apply to each.
func StartEtcd(executable, directory string, memberCount int, environment []string, flags ...string) (*Etcd, error) {
	addresses, err := FindFreeAddresses(2 * memberCount)
	if err != nil {
		return nil, err
	}
	c := &Etcd{Endpoints: addresses[:memberCount]}
	var peers []string
	for index, address := range addresses[memberCount:] {
		peers = append(peers, fmt.Sprintf("etcd%d=http://%s", index, address))
	}
	for index, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		clientURL := "http://" + c.Endpoints[index]
		err := c.Start(filepath.Join(directory, name+".log"), environment, executable, append([]string{
			"--name", name, "--data-dir", filepath.Join(directory, name), "--log-level", "error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(peers, ","),
		}, flags...)...)
		if err != nil {
			c.Stop()
			return nil, err
		}
	}
	if err := c.WaitUntil(func(ctx context.Context, index int) error { return checkReadable(ctx, c.Endpoints[index]) }); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// StartTunedEtcd starts a cluster with the settings that gave etcd its highest write rate.
func StartTunedEtcd(executable, directory string, memberCount, coreCount int) (*Etcd, error) {
	return StartEtcd(executable, directory, memberCount, []string{"GOGC=400", fmt.Sprint("GOMAXPROCS=", coreCount)},
		"--heartbeat-interval=30", "--election-timeout=300", "--quota-backend-bytes=8589934592",
		"--snapshot-count=100000", "--backend-batch-interval=100ms", "--backend-batch-limit=10000")
}

// FindLeader returns the index of the leader in endpoints.
func FindLeader(ctx context.Context, endpoints []string) (int, error) {
	client, err := NewClient(endpoints...)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	for index, endpoint := range endpoints {
		var status *clientv3.StatusResponse
		if status, err = client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
			return index, nil
		}
	}
	return 0, errors.Join(errors.New("no endpoint is the leader"), err)
}

// NewClient returns a clientv3 client that logs nothing.
func NewClient(endpoints ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
}

func checkReadable(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	client, err := NewClient(endpoint)
	if err != nil {
		return err
	}
	_, err = client.Get(ctx, "ready")
	return errors.Join(err, client.Close())
}

// reservations keeps the listeners that guard the ports from the garbage collector.
var reservations sync.Map

// FindFreeAddresses returns distinct loopback addresses that stay reserved until the process exits.
func FindFreeAddresses(count int) ([]string, error) {
	addresses, release, err := devcluster.ReserveAddresses(count)
	reservations.Store(&addresses, release)
	return addresses, err
}
