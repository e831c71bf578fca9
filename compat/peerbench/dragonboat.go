package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

// dragonboatSettings lifts the queue limits, which by default refuse more than
// 2,048 waiting proposals. The library reads them from the working directory.
const dragonboatSettings = `{"IncomingProposalQueueLength": 65536, "ReceiveQueueLength": 16384, "SendQueueLength": 16384}`

// runDragonboat runs one process per replica. The library has no client
// protocol, so the load runs inside the leader and counts toward its CPU time.
func runDragonboat(ctx context.Context, t trial, usesSnappy bool) error {
	addresses, err := cluster.FindFreeAddresses(2 * *voterCount)
	if err != nil {
		return err
	}
	controlAddresses, raftAddresses := addresses[:*voterCount], addresses[*voterCount:]
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(t.directory, "dragonboat-soft-settings.json"), []byte(dragonboatSettings), 0o600); err != nil {
		return err
	}
	var replicas cluster.Group
	defer replicas.Stop()
	for index, address := range controlAddresses {
		encoded, err := json.Marshal(replicaConfig{Index: index, ControlAddress: address, RaftAddresses: raftAddresses, UsesSnappy: usesSnappy})
		if err != nil {
			return err
		}
		environment := []string{replicaVariable + "=" + string(encoded), "GOGC=400", fmt.Sprint("GOMAXPROCS=", *peerCoreCount)}
		if err := replicas.Start(filepath.Join(t.directory, fmt.Sprint(index, ".log")), environment, "env", "-C", t.directory, executable); err != nil {
			return err
		}
	}
	var leaderIndex int
	err = replicas.WaitUntil(func(ctx context.Context, index int) error {
		return callReplica(ctx, controlAddresses[index]+"/leader", nil, &leaderIndex)
	})
	if err != nil {
		return err
	}
	pids := replicas.GetPIDs()
	return t.measure(pids[leaderIndex], pids, func(s step) (measured result, err error) {
		err = callReplica(ctx, controlAddresses[leaderIndex]+"/step", s, &measured)
		return measured, err
	})
}

func callReplica(ctx context.Context, endpoint string, argument, reply any) error {
	body, err := json.Marshal(argument)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", endpoint, body)
	}
	return json.Unmarshal(body, reply)
}
