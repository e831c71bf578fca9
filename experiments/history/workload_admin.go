package main

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/delvane/peerlog/client"
)

const maxBackupCount = 12

func (w *Workload) recordMembers(endpoint *Endpoint, record MemberList,
	function func(context.Context) (client.MemberList, error)) Call {
	var list client.MemberList
	record.Call = w.timeCall(endpoint, "members", record.Added+record.Removed != "", chooseTimeout(),
		func(ctx context.Context) (err error) {
			list, err = function(ctx)
			return err
		})
	for _, member := range list.Members {
		record.Names = append(record.Names, internKey(member.Name))
	}
	record.Version, record.Digest = list.Version, fmt.Sprintf("%x", sha256.Sum256(mustGet(json.Marshal(list.Members))))
	w.recorder.updateHistory(func(h *History) { h.MemberLists = append(h.MemberLists, record) })
	return record.Call
}

// runMemberStep lists the members, and sometimes adds or removes a client that no process uses.
func (w *Workload) runMemberStep(endpoint *Endpoint) {
	api := endpoint.API.(goAPI)
	listMembers := func() {
		for range 5 {
			isLocal := isOneIn(2)
			w.recordMembers(endpoint, MemberList{IsLocal: isLocal}, func(ctx context.Context) (client.MemberList, error) {
				if isLocal {
					return api.ListMembers(ctx, client.Local())
				}
				return api.ListMembers(ctx)
			})
			sleepContext(endpoint.ctx, rand.N(1500*time.Millisecond))
		}
	}
	publicKey, _, _ := ed25519.GenerateKey(cryptorand.Reader)
	probe := client.Member{Name: w.createName("probe-"), Role: client.RoleClient,
		Key: mustGet(client.ParsePublicKey(hex.EncodeToString(publicKey)))}
	added := w.recordMembers(endpoint, MemberList{Added: probe.Name},
		func(ctx context.Context) (client.MemberList, error) {
			return api.ChangeMembers(ctx, client.MemberChange{Add: []client.Member{probe}})
		})
	if listMembers(); added.Outcome == outcomeSuccess {
		w.recordMembers(endpoint, MemberList{Removed: probe.Name}, func(ctx context.Context) (client.MemberList, error) {
			return api.ChangeMembers(ctx, client.MemberChange{Remove: []string{probe.Name}})
		})
		listMembers()
	}
}

func (w *Workload) chooseReplica() *Node {
	return chooseItem(w.cluster.listNodes(func(node *Node) bool { return node.member.Role != client.RoleRelay })...)
}

// runHashStep hashes one prefix at one index on three nodes.
func (w *Workload) runHashStep(endpoint *Endpoint) {
	index, prefix := w.choosePastIndex(), formatPrefix(rand.IntN(prefixCount))
	for range 3 {
		node := w.chooseReplica()
		w.timeCall(endpoint, "hash", false, 2*time.Second, func(ctx context.Context) error {
			hash, err := endpoint.API.(goAPI).GetStateHash(ctx, node.member.Key, index, client.Prefixes{prefix})
			if err == nil {
				w.recorder.updateHistory(func(h *History) {
					h.StateHashes = append(h.StateHashes, StateHash{node.Name, prefix, index, hash.KeyCount, hash.Hash})
				})
			}
			return err
		})
	}
	sleepContext(endpoint.ctx, time.Second)
}

// runCommandStep runs one CLI command on host.
func (w *Workload) runCommandStep(host *Host) {
	api, prefix := cliAPI{cluster: w.cluster, host: host}, rand.IntN(prefixCount)
	node := w.chooseReplica()
	if !isOneIn(4) {
		api.node, prefix = node.Name, chooseItem(listNodePrefixes(node)...)
	}
	endpoint := w.newEndpoint(w.ctx, api, Source{Name: "cli@" + host.Name + "/" + api.node, API: "cli", Node: api.node,
		Host: host.Name, ReadMember: api.node}, everyPrefix)
	key, topics := formatKey(prefix, "h", rand.IntN(hotKeyCount)),
		newPrefixRange(formatPrefix(prefix)+chooseItem("e/", "h/"))
	switch choice := rand.IntN(40); {
	case choice < 4:
		w.runCommandLock(endpoint)
	case choice < 12:
		op := newPut(key, sizeSmall)
		op.Kind = chooseItem(kindPut, kindAppend)
		w.executeRequest(endpoint, &Request{Method: "simple", Txn: Txn{Then: []Op{op}}}, 2*requestTimeout)
	case choice < 20:
		request := &Request{Method: "get key", Txn: Txn{Then: []Op{{Range: Range{Start: key}}}}}
		w.chooseConsistency(endpoint, request)
		w.executeRequest(endpoint, request, 2*requestTimeout)
	case choice < 30:
		w.recordWatch(w.ctx, endpoint, &Watch{Range: topics, IsLogRead: true, HasAppended: true, HasPrevious: isOneIn(4),
			FromIndex: chooseItem(0, 0, w.choosePastIndex())}, func(WatchBatch) {})
	case choice < 35:
		w.recordWatch(w.ctx, endpoint, &Watch{Range: topics, HasAppended: true, FromIndex: w.choosePastIndex(),
			ThroughIndex: w.recorder.lastAckIndex.Load() + 1 + rand.Uint64N(8000)}, func(WatchBatch) {})
	case choice < 39:
		call := w.timeCall(endpoint, "wait", false, requestTimeout, func(ctx context.Context) error {
			_, err := api.runCommand(ctx, nil, "wait", node.Name, "--timeout", "3s")
			return err
		})
		if call.Outcome == outcomeSuccess {
			w.recorder.updateHistory(func(h *History) {
				h.NodeWaits = append(h.NodeWaits, NodeWait{node.Name, call.Invoke, call.Complete})
			})
		}
	default:
		w.timeCall(endpoint, "verify", false, requestTimeout, func(ctx context.Context) error {
			output, err := api.runCommand(ctx, nil, "verify")
			if typed, _ := errors.AsType[commandError](err); typed.exitCode == 3 {
				w.recorder.addViolation("verify-mismatch", "verify printed %s", output)
			}
			w.recorder.addCount("verify commands")
			return err
		})
	}
	sleepContext(w.ctx, rand.N(400*time.Millisecond))
}

// runBackups takes backups from random nodes, evenly over the run.
func (w *Workload) runBackups() {
	host := w.cluster.witness.Host
	api := cliAPI{cluster: w.cluster, host: host}
	endpoint := w.newEndpoint(w.ctx, api, Source{Name: "backup", API: "cli"}, everyPrefix)
	for count := 0; count < maxBackupCount && sleepContext(w.ctx, rand.N(2*w.cluster.options.Duration/maxBackupCount)); {
		backup := &Backup{Path: filepath.Join(w.cluster.options.Directory, "backups", w.createName("backup-")),
			IsLocal: isOneIn(4)}
		arguments := []string{"backup", backup.Path, fmt.Sprint("--local=", backup.IsLocal)}
		if node := w.chooseReplica(); node.member.Role != client.RoleLeaf {
			backup.Node, arguments = node.Name, append(arguments, "--node", node.Name)
		}
		var summary cliRecord
		backup.Call = w.timeCall(endpoint, "backup", false, 20*time.Second, func(ctx context.Context) error {
			output, err := api.runCommand(ctx, nil, arguments...)
			if err == nil {
				mustSucceed(json.Unmarshal(output, &summary))
			}
			return err
		})
		if backup.Index = summary.LogIndex; backup.Outcome == outcomeSuccess {
			count++
			if mode := mustGet(os.Stat(backup.Path)).Mode(); mode.Perm()&0o077 != 0 {
				w.recorder.addViolation("backup-mode", "the backup has the mode %v", mode)
			}
			w.recorder.updateHistory(func(h *History) { h.Backups = append(h.Backups, backup) })
		}
	}
}

// restoreBackup restores backup as a cluster of one voter, and records its content. No client may be running.
func (c *Cluster) restoreBackup(history *History, backup *Backup) error {
	host, directory := c.network.addHost(filepath.Base(backup.Path), false), backup.Path+".restored"
	defer os.RemoveAll(directory)
	mustSucceed(os.Mkdir(directory, 0o700))
	newRestoreCommand := func(arguments ...string) *exec.Cmd {
		if backup.NodeConfig == "" {
			return exec.Command(c.options.Binary, append(arguments, "--from", backup.Path)...)
		}
		command := exec.Command(c.options.Binary, append(arguments, "--from-node", backup.NodeConfig)...)
		command.Env = append(os.Environ(), "PEERLOG_DATA_DIR="+backup.Path, "PEERLOG_MARKER_FILE="+backup.Path+".marker")
		return command
	}
	output, err := newRestoreCommand("restore", "--keep-backup-members", "--dir", directory+"/same").CombinedOutput()
	if err != nil {
		return fmt.Errorf("restore with the old members: %w: %s", err, output)
	}
	for _, entry := range mustGet(os.ReadDir(directory + "/same")) {
		if entry.IsDir() {
			backup.MemberNames = append(backup.MemberNames, entry.Name())
		}
	}
	mustSucceed(os.RemoveAll(directory + "/same"))
	members := fmt.Sprintf(
		"[[members]]\nname = \"only\"\nrole = \"voter\"\naddresses = [\"127.0.0.1:%d\"]\n[[members]]\nname = \"admin\"\n"+
			"role = \"client\"\nkey = %q\nread = [\"\"]\nwrite = [\"\"]\nadmin = true\n", peerPort, c.adminKey)
	for _, name := range []string{applicationMember, "leaf-1", "leaf-2", "leaf-3"} { // the leases of an absent member end
		role := map[bool]string{true: "client", false: "leaf"}[name == applicationMember]
		members += fmt.Sprintf("[[members]]\nname = %q\nrole = %q\nread = [\"\"]\nwrite = [\"\"]\n", name, role)
	}
	mustSucceed(os.WriteFile(directory+"/members.toml", []byte(members), 0o600))
	output, err = newRestoreCommand("restore", "--members", directory+"/members.toml", "--dir", directory+"/new",
		"--json").Output()
	var summary cliRecord
	if err := errors.Join(err, json.Unmarshal(output, &summary)); err != nil {
		return fmt.Errorf("restore: %w", err)
	}
	if summary.OldLogIndex < backup.Index || summary.OldLogIndex != backup.Index && backup.NodeConfig == "" {
		return fmt.Errorf("restore reports the old log index %d", summary.OldLogIndex)
	}
	backup.Index = summary.OldLogIndex
	command := exec.Command(c.options.Binary, "node", "--config", directory+"/new/only/node.toml", "--marker-file",
		filepath.Join(c.options.Directory, "markers", host.Name))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	host.runFunction(func() { mustSucceed(command.Start()) })
	defer func() { _ = command.Process.Kill(); _ = command.Wait() }()
	config := mustGet(client.LoadConfig(directory + "/new/admin/client.toml"))
	config.KeyFile, config.Dial, config.RetryTimeout.Duration = c.getKeyPath("admin"), host.dialTCP, 20*time.Second
	api := newGoAPI(config)
	defer api.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	page, err := api.List(ctx, client.Prefix(""), client.AtIndex(summary.LogIndex))
	if err != nil {
		return err
	}
	backup.RestoredIndex, backup.KeyValues = summary.LogIndex, convertGoKeyValues(page.KeyValues)
	if backup.LeaseIDs, err = api.listLeases(ctx); err != nil {
		return err
	}
	for position, request := range slices.Backward(history.Requests) {
		first := request.Calls[0]
		source := history.Sources[first.Source]
		if request.RequestID == "" || source.API != "go" || source.WriteMember != "" ||
			first.Invoke > backup.Complete+int64(200*time.Millisecond) ||
			len(backup.Replays) >= 150 || len(backup.Replays) >= 50 && !isOneIn(20) {
			continue
		}
		call := Call{Outcome: outcomeSuccess}
		if call.Index, call.Result, err = api.executeRequest(ctx, request); err != nil {
			call = api.classifyError(err)
			call.Error = err.Error()
		}
		backup.Replays = append(backup.Replays, Replay{position, call})
	}
	backup.IsRestored = true
	return nil
}
