package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/storage/wal"
	"github.com/delvane/peerlog/internal/testkit/simnet"
)

type stubReplication struct {
	readIndex uint64
	err       error
}

// testNetwork has one started transport for each member.
type testNetwork struct {
	*simnet.Network
	clusterID  identity.ClusterID
	members    *membership.List
	transports map[string]*transport.Transport
}

func startTestNetwork(t *testing.T, members ...membership.Member) *testNetwork {
	n := &testNetwork{Network: simnet.New(), clusterID: identity.NewClusterID()}
	n.transports = map[string]*transport.Transport{}
	for index := range members {
		member, privateKey := &members[index], identity.GeneratePrivateKey()
		member.Key = privateKey.Public()
		config := transport.Config{
			PrivateKey: privateKey, ClusterID: n.clusterID, Role: member.Role, Network: n.Host(member.Name),
		}
		if member.Role.IsFullReplica() {
			config.ListenAddress = member.Name + ":1"
			member.Addresses = []string{config.ListenAddress}
		}
		keyed, err := transport.New(config)
		require.NoError(t, err)
		require.NoError(t, keyed.Start())
		t.Cleanup(func() { keyed.Close() })
		n.transports[member.Name] = keyed
	}
	var err error
	n.members, err = membership.NewList(members)
	require.NoError(t, err)
	for _, keyed := range n.transports {
		keyed.SetMembers(n.members)
	}
	return n
}

func startReplicaNetwork(t *testing.T) *testNetwork {
	return startTestNetwork(t,
		membership.Member{Name: "voter", Role: membership.RoleVoter},
		membership.Member{Name: "new-voter", Role: membership.RoleVoter},
		membership.Member{Name: "follower", Role: membership.RoleFollower},
		membership.Member{Name: "admin", Role: membership.RoleClient, Admin: true})
}

func (n *testNetwork) getKey(name string) identity.Key { return n.members.FindByName(name).Key }

func (n *testNetwork) serve(t *testing.T, name string, source *Replica, replication *stubReplication) {
	server := Register(n.transports[name], Source{
		Log:           source.Log,
		Store:         source.Store,
		CheckReadable: func() error { return nil },
		ReadIndex:     func(context.Context) (uint64, error) { return replication.readIndex, replication.err },
	})
	t.Cleanup(server.Close)
}

// download takes the snapshot from the first of sources, and the events from any.
func (n *testNetwork) download(t *testing.T, minLogIndex uint64, sources ...string) (Summary, []byte, error) {
	request := Request{ClusterID: n.clusterID, Node: n.getKey(sources[0]), MinLogIndex: minLogIndex}
	for _, name := range sources {
		request.EventSources = append(request.EventSources, n.getKey(name))
	}
	var file bytes.Buffer
	summary, err := Download(t.Context(), n.transports["admin"], request, &file)
	return summary, file.Bytes(), err
}

// appendEvents commits entries with one event and one put each, and returns the events as listEvents does.
func appendEvents(t *testing.T, replica *Replica, count int, members *membership.List) (events []string) {
	for range count {
		position := replica.Store.Position()
		logIndex := position.LogIndex + 1
		event := record.KeyValue{Key: []byte("topic"), Value: fmt.Append(nil, "event-", logIndex), ModIndex: logIndex}
		put := record.KeyValue{Key: []byte("key"), ModIndex: logIndex, CreateIndex: logIndex, Version: 1}
		batch := record.Batch{BaseLogIndex: position.LogIndex, LastLogIndex: logIndex, Members: members}
		batch.Changes = []record.Change{{Kind: record.KindEvent, KeyValue: event}, {Kind: record.KindPut, KeyValue: put}}
		stamp := record.Stamp{Writer: fmt.Sprint("writer-", logIndex%3), UnixMillis: int64(position.RaftIndex + 1)}
		batch.AddAttribution(record.Attribution{{Stamp: stamp, LastIndex: logIndex, ClockRunBase: 1}})
		entry := wal.Entry{Index: position.RaftIndex + 1, Term: max(position.Term, 1), Data: batch.Encode()}
		require.NoError(t, replica.commitEntries(entry))
		events = append(events, fmt.Sprintf("%s %v", event.Value, stamp))
	}
	return events
}

// listEvents returns the value and the stamp of each appended event in the history and the log of replica.
func listEvents(t *testing.T, replica *Replica) (events []string) {
	for _, held := range replica.Store.ListRanges() {
		for from := held.AfterIndex + 1; from <= held.ThroughIndex; {
			entries, _, err := replica.Store.ReadHistory(from, held.ThroughIndex, 1)
			require.NoError(t, err)
			from = entries[0].Index + 1
			if len(entries[0].Data) == 0 {
				continue
			}
			batch, err := record.Decode(entries[0].Data)
			require.NoError(t, err)
			spans, err := batch.DecodeAttribution()
			require.NoError(t, err)
			for _, change := range batch.Changes {
				if change.Kind == record.KindEvent && !change.IsMemberChange() {
					events = append(events, fmt.Sprintf("%s %v", change.Value, spans.Find(change.ModIndex).Stamp))
				}
			}
		}
	}
	return events
}

func restoreFile(t *testing.T, file []byte, members *membership.List, logIndex uint64) *Replica {
	source, voter := openMemoryReplica(t), openMemoryReplica(t)
	_, err := source.LoadFile(t.Context(), bytes.NewReader(file))
	require.NoError(t, err)
	require.NoError(t, source.Rebase(members, logIndex))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))
	return voter
}

func TestEventsSurviveTwoRestoresWithPermanentGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, original := startReplicaNetwork(t), openMemoryReplica(t)
		expected := appendEvents(t, original, 500, network.members)
		network.serve(t, "voter", original, &stubReplication{})
		summary, file, err := network.download(t, 1, "voter")
		require.NoError(t, err)
		require.Equal(t, &EventSummary{Count: 500, Ranges: []IndexRange{{First: 2, Last: 501}}}, summary.Events)

		restored := restoreFile(t, file, network.members, 1000)
		expected = append(expected, appendEvents(t, restored, 5, nil)...)
		network.serve(t, "new-voter", restored, &stubReplication{})
		summary, file, err = network.download(t, 1, "new-voter")
		require.NoError(t, err)
		require.Equal(t, []IndexRange{{First: 2, Last: 501}, {First: 1000, Last: 1005}}, summary.Events.Ranges)

		state := restoreFile(t, file, network.members, 2000)
		require.Equal(t, expected, listEvents(t, state))
		for logIndex, expectedNext := range map[uint64]uint64{502: 1000, 999: 1000, 1006: 2000} {
			_, err = state.Store.FindEventRaftIndex(logIndex)
			require.Equal(t, protocol.NewCompactedError(logIndex, expectedNext), err)
		}
		_, err = state.Store.FindRaftIndex(2)
		require.Equal(t, protocol.CodeCompacted, protocol.GetCode(err), "a reader of puts must not get only the events")
		_, err = state.Store.FindRaftIndex(2000)
		require.NoError(t, err, "a watch can start at the restored log index")
	})
}

func TestCopyOfASurvivorKeepsItsEvents(t *testing.T) {
	survivor, source, voter := openMemoryReplica(t), openMemoryReplica(t), openMemoryReplica(t)
	members, err := membership.NewList([]membership.Member{{Name: "a", Key: identity.Key{1}, Role: membership.RoleVoter}})
	require.NoError(t, err)
	expected := appendEvents(t, survivor, 20, members)
	require.NoError(t, source.CopyFrom(t.Context(), survivor))
	require.NoError(t, source.Rebase(members, 1000))
	require.NoError(t, source.CopyRebasedTo(t.Context(), []*Replica{voter}, nil))
	require.Equal(t, expected, listEvents(t, voter))
}

func TestEventsComeFromANodeWithTheWholeLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, complete := startReplicaNetwork(t), openMemoryReplica(t)
		expected := appendEvents(t, complete, 20, network.members)
		network.serve(t, "voter", complete, &stubReplication{})
		for name, expectedError := range map[string]string{"new-voter": "still copying", "follower": "only from"} {
			late := openMemoryReplica(t)
			require.NoError(t, late.installSnapshot(func(addChunk func([]byte) error) error {
				return exportChunks(t.Context(), complete.Store, addChunk)
			}))
			if name == "new-voter" {
				late.Store.EnableBackfill(true)
			}
			network.serve(t, name, late, &stubReplication{})

			_, _, err := network.download(t, 1, name)
			require.ErrorIs(t, err, ErrNoEventSource)
			require.ErrorContains(t, err, expectedError)

			_, file, err := network.download(t, 1, name, "voter")
			require.NoError(t, err)
			require.Equal(t, expected, listEvents(t, restoreFile(t, file, network.members, 1000)))

			summary, file, err := network.download(t, 0, name)
			require.NoError(t, err, "a local backup takes what the node has")
			require.Empty(t, summary.Events.Ranges)
			require.Empty(t, listEvents(t, restoreFile(t, file, network.members, 1000)))
		}
	})
}

func TestLateFollowerSendsEventsThatTheVotersHaveDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, voter, late := startReplicaNetwork(t), openMemoryReplica(t), openMemoryReplica(t)
		appendEvents(t, voter, 20, network.members)
		require.NoError(t, late.installSnapshot(func(addChunk func([]byte) error) error {
			return exportChunks(t.Context(), voter.Store, addChunk)
		}))
		appendEvents(t, late, 5, nil)
		network.serve(t, "follower", late, &stubReplication{})
		key, admin := network.getKey("follower"), network.transports["admin"]
		request := Request{ClusterID: network.clusterID, Node: key, EventSources: []identity.Key{key}, MinLogIndex: 1}

		request.VotersOldestIndex = 21
		_, err := Download(t.Context(), admin, request, io.Discard)
		require.ErrorContains(t, err, "has the log only from index 22")
		request.VotersOldestIndex = 22
		summary, err := Download(t.Context(), admin, request, io.Discard)
		require.NoError(t, err)
		require.Equal(t, []IndexRange{{First: 22, Last: 26}}, summary.Events.Ranges)
	})
}

func TestMembersVersionIncludesUnappliedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, replica := startReplicaNetwork(t), openMemoryReplica(t)
		require.NoError(t, replica.commitEntries(makePutEntry(1, 1, "a", nil, network.members)))
		added := membership.Member{Name: "added", Key: identity.Key{1}, Role: membership.RoleClient}
		newer, err := network.members.Replace(append(slices.Clone(network.members.Members()), added))
		require.NoError(t, err)
		entry := makePutEntry(2, 2, "b", nil, newer)
		require.NoError(t, replica.appendEntries([]wal.Entry{entry}, 1, entry.Term))
		network.serve(t, "voter", replica, &stubReplication{})

		actual, err := QueryMembersVersion(t.Context(), network.transports["admin"], network.getKey("voter"))
		require.NoError(t, err)
		require.Equal(t, network.members.Version()+1, actual)
		_, err = QueryMembersVersion(t.Context(), network.transports["follower"], network.getKey("voter"))
		require.Error(t, err, "only an admin may make a node scan its log")
	})
}

func TestBackupWaitsForEntriesThatRaiseNoLogIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, follower := startReplicaNetwork(t), openMemoryReplica(t)
		appendEvents(t, follower, 1, network.members)
		replication := &stubReplication{err: errors.New("no leader")}
		network.serve(t, "follower", follower, replication)
		_, _, err := network.download(t, 2, "follower")
		require.ErrorContains(t, err, "cannot confirm that it is current")

		*replication = stubReplication{readIndex: 2}
		next, err := network.members.Replace(network.members.Members()[1:])
		require.NoError(t, err)
		time.AfterFunc(time.Second, func() {
			removal := record.Batch{BaseLogIndex: 2, LastLogIndex: 2, Members: next}
			require.NoError(t, follower.commitEntries(wal.Entry{Index: 2, Term: 1, Data: removal.Encode()}))
		})
		_, file, err := network.download(t, 2, "follower")
		require.NoError(t, err)
		loaded := openMemoryReplica(t)
		_, err = loaded.LoadFile(t.Context(), bytes.NewReader(file))
		require.NoError(t, err)
		require.Nil(t, loaded.Store.Members().FindByName("voter"))
	})
}

func FuzzEventSequence(f *testing.F) {
	event := record.Change{Kind: record.KindEvent, KeyValue: record.KeyValue{Key: []byte("a"), ModIndex: 2}}
	batch := record.Batch{BaseLogIndex: 1, LastLogIndex: 2, Changes: []record.Change{event}}
	f.Add(encodeEventEntry(wal.Entry{Index: 1, Term: 1, Data: batch.Encode()}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		sequence := &eventSequence{}
		sequence.snapshot.RaftIndex, sequence.snapshot.Term, sequence.snapshot.LogIndex = 5, 1, 5
		if _, err := sequence.add(encoded); err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		_, err := sequence.add(slices.Clone(encoded))
		require.ErrorIs(t, err, ErrInvalid, "an entry must not repeat")
	})
}

func TestSurvivorThatJoinedLateGetsOlderEventsFromABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, voter, survivor := startReplicaNetwork(t), openMemoryReplica(t), openMemoryReplica(t)
		expected := appendEvents(t, voter, 10, network.members)
		require.NoError(t, survivor.installSnapshot(func(addChunk func([]byte) error) error {
			return exportChunks(t.Context(), voter.Store, addChunk)
		}))
		appendEvents(t, voter, 5, nil)
		network.serve(t, "voter", voter, &stubReplication{})
		_, file, err := network.download(t, 1, "voter")
		require.NoError(t, err)
		copyWithFile := func(clusterID identity.ClusterID) (*Replica, error) {
			copied := openMemoryReplica(t)
			return copied, copied.CopyWithOlderEvents(t.Context(), survivor, clusterID, bytes.NewReader(file))
		}
		_, err = copyWithFile(network.clusterID)
		require.ErrorContains(t, err, "newer than the node")

		for _, count := range []int{5, 3} { // as far as the backup, and beyond it
			expected = append(expected, appendEvents(t, survivor, count, nil)...)
			copied, err := copyWithFile(network.clusterID)
			require.NoError(t, err)
			require.Equal(t, expected, listEvents(t, copied))
			summary, err := copied.SummarizeEvents(t.Context())
			require.NoError(t, err)
			require.Equal(t, []IndexRange{{First: 2, Last: uint64(len(expected) + 1)}}, summary.Ranges)
		}
		_, err = copyWithFile(identity.NewClusterID())
		require.ErrorContains(t, err, "was not restored from it")
	})
}

func TestBackupWithAGapDoesNotReplaceTheSurvivorsEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, gapped, survivor := startReplicaNetwork(t), openMemoryReplica(t), openMemoryReplica(t)
		appendEvents(t, gapped, 5, network.members)
		appendEvents(t, survivor, 5, network.members)
		appendEvents(t, survivor, 15, nil)
		staged, err := gapped.Store.OpenImport(snapshot.Everything)
		require.NoError(t, err)
		require.NoError(t, exportChunks(t.Context(), survivor.Store, staged.Add))
		_, err = staged.Install()
		require.NoError(t, err)
		staged.Close()
		network.serve(t, "voter", gapped, &stubReplication{})
		_, file, err := network.download(t, 1, "voter")
		require.NoError(t, err)

		copied := openMemoryReplica(t)
		require.NoError(t, copied.CopyWithOlderEvents(t.Context(), survivor, network.clusterID, bytes.NewReader(file)))
		require.Len(t, listEvents(t, survivor), 20)
		require.Equal(t, listEvents(t, survivor), listEvents(t, copied))
	})
}
