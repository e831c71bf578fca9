package main

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

const jobCount = 20

// startRole runs a command until the returned function is called, or the test ends.
func startRole(t *testing.T, configPath string, arguments ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var role sync.WaitGroup
	role.Go(func() {
		if err := runCommand(ctx, configPath, arguments); ctx.Err() == nil {
			t.Errorf("%v has ended: %v", arguments, err)
		}
	})
	stop = func() {
		cancel()
		role.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func waitUntilCount(t *testing.T, expected int, getCount func() (int, error)) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		count, err := getCount()
		require.NoError(attempt, err)
		require.Equal(attempt, expected, count)
	}, 2*time.Minute, 50*time.Millisecond)
}

func TestEachOrderIsBilledOnceAfterOfflineDeliveries(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Leaves: 1})
	configPath := cluster.GetClientConfigPath("A")
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	config.Node = "leaf-1"
	truck, err := client.New(config)
	require.NoError(t, err)
	defer truck.Close()
	countPending := func() (int, error) {
		status, err := truck.Outbox().GetStatus(t.Context())
		return int(status.PendingCount + status.RejectedCount), err
	}

	stopAssigning := startRole(t, configPath, "assign", "1")
	expected := map[string][]string{}
	for job := range jobCount {
		order := []string{"order", fmt.Sprint(job), fmt.Sprint("depot-", job)}
		require.NoError(t, runCommand(t.Context(), configPath, order))
		require.NoError(t, runCommand(t.Context(), configPath, order))
		expected["invoice/"+order[1]] = order[2:]
	}
	waitUntilCount(t, jobCount, func() (int, error) {
		count, _, err := truck.Count(t.Context(), client.Prefix("truck/1/route/"), client.Local())
		return int(count), err
	})
	stopAssigning()

	voter := cluster.FindByName("voter-1")
	voter.Kill()
	for runCount := 1; runCount <= 2; runCount++ { // the second run queues each delivery again
		stopDelivering := startRole(t, configPath, "deliver", "1")
		waitUntilCount(t, runCount*jobCount, countPending)
		stopDelivering()
	}
	require.NoError(t, voter.Start())
	waitUntilCount(t, 0, countPending)

	office, err := client.Open(configPath)
	require.NoError(t, err)
	defer office.Close()
	_, err = office.Append(t.Context(), "truck/1/position", nil) // is no delivery
	require.NoError(t, err)
	stopFirst := startRole(t, configPath, "bill")
	stopSecond := startRole(t, configPath, "bill")
	var invoices map[string][]string
	readInvoices := func() (int, error) {
		logIndex, err := office.GetLogIndex(t.Context())
		if err != nil {
			return 0, err
		}
		invoices = map[string][]string{}
		options := []client.WatchOption{client.OnlyAppended(), client.FromOldest(), client.ThroughIndex(logIndex)}
		for event, err := range office.Watch(t.Context(), client.Prefix("invoice/"), options...) {
			if err != nil {
				return 0, err
			}
			invoices[event.Key] = append(invoices[event.Key], string(event.Value))
		}
		return len(invoices), nil
	}
	waitUntilCount(t, jobCount, readInvoices)
	stopFirst()
	stopSecond()
	waitUntilCount(t, jobCount, readInvoices)
	require.Equal(t, expected, invoices)
}
