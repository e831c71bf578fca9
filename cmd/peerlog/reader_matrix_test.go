package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// Each reader starts before one kind of range, on a voter, a follower and a leaf. It must print every write of its
// keys, or else end with an error. The log has the writes "before" and "after" that range, and may have one "within".

// rangeKind is one cause of a range that a node may lack.
type rangeKind struct {
	voterCount int
	// addRange reports whether the cluster has kept a write within the range.
	addRange func(c commandLine) (hasWrite bool)
	// stopsLogReaders and stopsKeyWatches say which readers must fail.
	stopsLogReaders, stopsKeyWatches bool
}

var replicaNames = []string{"follower-1", "leaf-1"}

// writeMarker puts and appends marker under truck/1/.
func (c commandLine) writeMarker(marker string) {
	c.run(0, "put", "truck/1/route", "put-"+marker)
	c.run(0, "log", "append", "truck/1/done", "append-"+marker)
}

var rangeKinds = map[string]rangeKind{
	"change of leader": {voterCount: 3, addRange: func(c commandLine) bool {
		c.writeMarker("within")
		leader, err := c.cluster.WaitForLeader(c.t.Context())
		require.NoError(c.t, err)
		leader.Kill()
		c.startNodes(leader.Name)
		return true
	}},
	"snapshot": {addRange: func(c commandLine) bool {
		for _, name := range replicaNames {
			c.eraseNode(name)
		}
		c.writeMarker("within")
		c.run(0, "put", "other", "")
		c.startNodes(replicaNames...)
		return true
	}},
	"change of prefixes": {addRange: func(c commandLine) bool {
		c.run(0, "member", "update", "leaf-1", "--read", "truck/2/")
		c.writeMarker("within")
		c.run(0, "wait", "leaf-1")
		c.run(0, "member", "update", "leaf-1", "--read", "truck/1/")
		return true
	}},
	"expiry": {stopsLogReaders: true, stopsKeyWatches: true, addRange: func(c commandLine) bool {
		for _, name := range replicaNames {
			require.NoError(c.t, c.cluster.FindByName(name).Stop())
		}
		c.writeMarker("within")
		voter := c.cluster.FindByName("voter-1")
		c.exceedRetention(voter)
		waitForNodeStatus(c.t, voter, func(status node.Status) bool { return status.OldestLogIndex > 6 })
		c.startNodes(replicaNames...)
		return true
	}},
	"lossless succession": {stopsKeyWatches: true, addRange: func(c commandLine) bool {
		c.growSoleVoter()
		return false
	}},
	"restore with a lost write": {stopsLogReaders: true, stopsKeyWatches: true, addRange: func(c commandLine) bool {
		file, voter := filepath.Join(c.t.TempDir(), "file.backup"), c.cluster.FindByName("voter-1")
		c.run(0, "backup", file)
		c.writeMarker("lost")
		c.run(0, "wait")
		for _, name := range replicaNames {
			require.NoError(c.t, c.cluster.FindByName(name).Stop())
		}
		c.eraseNode(voter.Name)
		c.startNodes(voter.Name)
		c.waitForStorage(voter.Name)
		c.run(0, "recover", "--yes", "--from", file, "--keep-backup-members", "--as-voter", voter.ConfigPath,
			"--ignore-other-survivors")
		c.startNodes(replicaNames...)
		return false
	}},
	"lossy succession": {voterCount: 3, stopsLogReaders: true, stopsKeyWatches: true, addRange: func(c commandLine) bool {
		c.killNodes("voter-2", "voter-3")
		c.run(0, "recover", "--yes", "--stopped=voter-2,voter-3")
		return false
	}},
}

var markerPattern = regexp.MustCompile(`(put|append)-[a-z]+`)

func TestEachReaderPassesOrReportsEachKindOfRange(t *testing.T) {
	t.Parallel()
	for name, kind := range rangeKinds {
		t.Run(name, func(t *testing.T) {
			configure := func(_ *membership.Member, config *node.Config) { config.RetentionBytes = 16 << 20 }
			c := startCommandLine(t, devcluster.Options{
				Voters: max(kind.voterCount, 1), Followers: 1, Leaves: 1, ConfigureNode: configure,
			})
			c.run(0, "wait")
			startTime := time.Now().Format(time.RFC3339Nano)
			c.writeMarker("before")
			c.run(0, "wait")
			expected := []string{"put-before", "append-before"}
			if kind.addRange(c) {
				expected = append(expected, "put-within", "append-within")
			}
			c.waitForOutput("committed", "put", "other", "")
			c.writeMarker("after")
			expected = append(expected, "put-after", "append-after")
			var last struct {
				LogIndex uint64 `json:"log_index"`
			}
			c.runJSON(0, &last, "put", "truck/1/end", "")
			for _, nodeName := range append([]string{"voter-1"}, replicaNames...) {
				c.waitForOutput("truck/1/end", "get", "--prefix", "truck/1/end", "--local", "--node", nodeName)
				c.withReadNode(nodeName).checkReaders(kind, expected, startTime, last.LogIndex)
				c.checkStreams(kind, expected, c.cluster.FindByName(nodeName))
			}
		})
	}
}

// withReadNode sets the node as an application does. Unlike --node, that lets a voter supply what the node lacks.
func (c commandLine) withReadNode(name string) commandLine {
	config, err := client.LoadConfig(c.configPath)
	require.NoError(c.t, err)
	config.Node = name
	c.configPath = filepath.Join(c.t.TempDir(), name+".toml")
	require.NoError(c.t, config.Save(c.configPath))
	return c
}

func (c commandLine) checkReaders(kind rangeKind, expected []string, startTime string, endIndex uint64) {
	for _, reader := range [][]string{
		{"log", "read", "truck/1/", "--from-index=2"},
		{"log", "read", "truck/1/", "--since", startTime},
		{"log", "read", "truck/1/", "--from-index=2", "--events-only"},
		{"log", "follow", "truck/1/", "--cursor=2"},
		{"log", "follow", "truck/1/*", "--match", "--from-index=2"},
		{"watch", "truck/1/", "--prefix", "--from-index=2"},
		{"watch", "truck/1/route", "--from-index=2"},
		{"undo", "truck/1/route", "--from-index=2", "--dry-run"},
	} {
		mustFail := kind.stopsLogReaders || reader[0] == "watch" && kind.stopsKeyWatches
		selected := slices.DeleteFunc(slices.Clone(expected), func(marker string) bool {
			if strings.HasPrefix(marker, "put") {
				return reader[0] == "undo" || slices.Contains(reader, "--events-only")
			}
			return reader[0] != "log"
		})
		arguments := slices.Concat(reader, []string{"--through-index", fmt.Sprint(endIndex), "--config", c.configPath})
		printed, messages, exitCode := c.runReader(arguments)
		if mustFail {
			assert.Positive(c.t, exitCode, "%q printed %q\n%s", arguments, printed, messages)
			assert.Regexp(c.t, "compacted|does not reach back", messages, "%q", arguments)
			selected = selected[:min(len(printed), len(selected))]
		} else {
			assert.Zero(c.t, exitCode, "%q\n%s", arguments, messages)
		}
		assert.Equal(c.t, fmt.Sprint(selected), fmt.Sprint(printed), "%q\n%s", arguments, messages)
	}
}

// runReader returns the markers that a command prints. The exit code is -1 if the command hangs.
func (c commandLine) runReader(arguments []string) (markers []string, messages string, exitCode int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := c.newCommand(ctx, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run() // the exit code has the result
	return markerPattern.FindAllString(stdout.String(), -1), stderr.String(), command.ProcessState.ExitCode()
}

// checkStreams reads the event stream and an etcd watch of target, which end only with an error.
func (c commandLine) checkStreams(kind rangeKind, expected []string, target *devcluster.Node) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	checkMarkers := func(reader, received string, selected []string, mustFail bool) {
		printed := markerPattern.FindAllString(received, -1)
		if mustFail {
			assert.Contains(c.t, received, "compact", "%s on %s", reader, target.Name)
			selected = selected[:min(len(printed), len(selected)-1)]
		}
		assert.Equal(c.t, fmt.Sprint(selected), fmt.Sprint(printed), "%s on %s: %s", reader, target.Name, received)
	}

	url := "http://" + target.EtcdAddress + "/v1/events?prefix=truck/1/&cursor=2"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	var received string
	for lines := bufio.NewScanner(response.Body); !strings.Contains(received, "truck/1/end") && lines.Scan(); {
		received += lines.Text()
	}
	checkMarkers("/v1/events", received, expected, kind.stopsLogReaders)

	stream, err := pb.NewWatchClient(dialEtcd(c.t, target)).Watch(ctx)
	require.NoError(c.t, err)
	create := &pb.WatchCreateRequest{Key: []byte("truck/1/"), RangeEnd: []byte("truck/10"), StartRevision: 2}
	creation := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	require.NoError(c.t, stream.Send(creation))
	for received = ""; !strings.Contains(received, "truck/1/end") && !strings.Contains(received, "canceled"); {
		message, err := stream.Recv()
		require.NoError(c.t, err)
		received += message.String()
	}
	isAppend := func(marker string) bool { return strings.HasPrefix(marker, "append") }
	checkMarkers("etcd watch", received, slices.DeleteFunc(slices.Clone(expected), isAppend), kind.stopsKeyWatches)
}
