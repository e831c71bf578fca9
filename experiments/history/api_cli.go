package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

// cliAPI runs the peerlog command on a host. With node, it reads from that node only.
type cliAPI struct {
	cluster *Cluster
	host    *Host
	node    string
	// errorOutput, if set, receives the standard error of the command.
	errorOutput *string
}

type commandError struct {
	exitCode int
	text     string
}

func (e commandError) Error() string { return fmt.Sprintf("exit %d: %s", e.exitCode, e.text) }

// saveClientConfig writes the configuration of the commands, with the current seeds.
func (c *Cluster) saveClientConfig(member string) string {
	path := filepath.Join(c.options.Directory, "keys", fmt.Sprintf("client-%d.toml", getTime()))
	mustSucceed(client.Config{ClusterID: c.clusterID, KeyFile: c.getKeyPath(member), Seeds: c.listSeeds()}.Save(path))
	return path
}

// runCommand kills the command when ctx ends. Its exit code is then -1.
func (a cliAPI) runCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	var output, errorOutput bytes.Buffer
	position := slices.Index(append(arguments, "--"), "--")
	command := exec.CommandContext(ctx, a.cluster.options.Binary,
		slices.Insert(arguments, position, "--config", a.cluster.saveClientConfig("admin"), "--json")...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, &errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	if a.host.runFunction(func() { err = command.Start() }); err != nil {
		return nil, commandError{-1, err.Error()}
	}
	if _ = command.Wait(); a.errorOutput != nil {
		*a.errorOutput = errorOutput.String()
	}
	if !command.ProcessState.Success() {
		lines := strings.Split(strings.TrimSpace(errorOutput.String()), "\n")
		return output.Bytes(), commandError{command.ProcessState.ExitCode(), lines[len(lines)-1]}
	}
	return output.Bytes(), nil
}

func (cliAPI) classifyError(err error) (call Call) {
	if typed, _ := errors.AsType[commandError](err); typed.exitCode > 0 && typed.exitCode != 5 {
		call.Outcome = outcomeNotApplied
	}
	return call
}

type cliRecord struct {
	LogIndex    uint64         `json:"log_index"`
	OldLogIndex uint64         `json:"old_log_index"`
	Type        string         `json:"type"`
	IsFound     bool           `json:"found"`
	Key         string         `json:"key"`
	Value       string         `json:"value"`
	ValueBase64 []byte         `json:"value_base64"`
	CreateIndex uint64         `json:"create_index"`
	ModIndex    uint64         `json:"mod_index"`
	Version     uint64         `json:"version"`
	Lease       client.LeaseID `json:"lease"`
	Previous    *cliRecord     `json:"previous"`

	IsPreviousUnavailable bool `json:"previous_unavailable"`
}

func (r *cliRecord) getKeyValue() KeyValue {
	return KeyValue{internKey(r.Key), decodeValue(append(r.ValueBase64, r.Value...)), r.CreateIndex, r.ModIndex, r.Version,
		int64(r.Lease)}
}

// executeRequest runs one put, append or get.
func (a cliAPI) executeRequest(ctx context.Context, request *Request) (uint64, *TxnResult, error) {
	op := request.Txn.Then[0]
	arguments := map[Kind][]string{kindPut: {"put", op.Start}, kindAppend: {"log", "append", op.Start},
		kindRange: {"get", op.Start, "--min-index", fmt.Sprint(request.MinIndex)}}[op.Kind]
	if op.Kind == kindRange && a.node != "" {
		arguments = append(arguments, "--node", a.node)
	}
	switch request.Consistency {
	case consistencyLocal:
		arguments = append(arguments, "--local")
	case consistencyMaxStaleness:
		arguments = append(arguments, "--max-staleness", request.MaxStaleness.String())
	}
	output, err := a.runCommand(ctx, encodeValue(op.Value), arguments...)
	if typed, _ := errors.AsType[commandError](err); err != nil && (typed.exitCode != 3 || op.Kind != kindRange) {
		return 0, nil, err
	}
	var record cliRecord
	if decodeErr := json.Unmarshal(output, &record); decodeErr != nil || op.Kind == kindRange &&
		record.IsFound != (err == nil) {
		a.cluster.recorder.addViolation("json-output", "%q printed %q with the error %v", arguments, output, err)
	}
	result := OpResult{OmitsCount: true}
	if record.IsFound {
		result.KeyValues = []KeyValue{record.getKeyValue()}
	}
	return record.LogIndex, newSingleResult(result), nil
}

// runWatch runs `log read` or `log follow` on the prefix watch.Start. All events get the time of the command's exit.
func (a cliAPI) runWatch(ctx context.Context, watch *Watch, handle func(WatchBatch)) error {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	arguments := []string{"log", "follow", watch.Start}
	if watch.ThroughIndex != 0 {
		arguments = append(arguments, "--through-index", fmt.Sprint(watch.ThroughIndex))
	}
	if watch.IsLogRead {
		arguments[1] = "read"
	}
	if watch.FromIndex != 0 {
		arguments = append(arguments, "--from-index", fmt.Sprint(watch.FromIndex))
	}
	if watch.HasPrevious {
		arguments = append(arguments, "--previous")
	}
	if a.node != "" {
		arguments = append(arguments, "--node", a.node)
	}
	a.errorOutput = &watch.ErrorOutput
	output, err := a.runCommand(ctx, nil, arguments...)
	batch := WatchBatch{Time: getTime()}
	for line := range bytes.Lines(output) {
		var record cliRecord
		if json.Unmarshal(line, &record) != nil {
			break
		}
		event := Event{Kind: map[string]Kind{"put": kindPut, "delete": kindDelete, "append": kindAppend}[record.Type],
			KeyValue: record.getKeyValue(), IsPreviousUnavailable: record.IsPreviousUnavailable}
		if event.ModIndex = record.LogIndex; record.Previous != nil {
			event.Previous = new(record.Previous.getKeyValue())
		}
		batch.Events, batch.ThroughIndex = append(batch.Events, event), record.LogIndex
	}
	if typed, _ := errors.AsType[commandError](err); typed.exitCode < 0 { // killed, possibly within a transaction
		batch.Events, batch.ThroughIndex = nil, 0
	}
	handle(batch)
	return err
}
