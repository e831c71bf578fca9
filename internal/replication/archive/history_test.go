package archive

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/replication/backup"
)

func TestArchiveRefusesASecondSuccessorOfTheSameBase(t *testing.T) {
	const foundingIndex, firstTerm = 2, 1_800_000_000_000_000
	for term, isSameHistory := range map[uint64]bool{firstTerm + 3: true, firstTerm + 60_000_000: false} {
		f := newFixture(t)
		stored, err := json.Marshal(catalogEntry{
			ClusterID: f.config.ClusterID, FoundingIndex: foundingIndex, RaftIndex: 9, Term: firstTerm,
		})
		require.NoError(t, err)
		require.NoError(t, f.archive.store.Create(t.Context(), backupDirectory+"/first"+catalogSuffix, stored))
		followLog := func(ctx context.Context, request backup.LogRequest, receiver backup.LogReceiver) error {
			receiver.SetFoundingIndex(foundingIndex)
			return f.followLog(ctx, request, receiver)
		}
		f.config.ListSources = func(context.Context) ([]Source, error) { return []Source{{FollowLog: followLog}}, nil }
		f.addSegment(10) // which both successors have
		f.appendEvents(20)
		f.entries[1].Term = term
		_, err = f.archive.Run(t.Context(), f.config)
		if isSameHistory {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, errOtherOrigin)
		}
	}
}

func TestArchiverReportsNoSegmentThatItWroteBelowAnAbsentMount(t *testing.T) {
	f := newFixture(t)
	f.addSegment(10)
	f.appendEvents(20)
	store, unmounted := f.archive.store, f.directory+".unmounted"
	create := func(ctx context.Context, name string, content []byte) error {
		if name == getSegmentName(1) {
			require.NoError(t, os.Rename(f.directory, unmounted))
		}
		return store.Create(ctx, name, content)
	}
	logIndex, err := New(hookedStore{Store: store, create: create}).Run(t.Context(), f.config)
	require.NoError(t, os.RemoveAll(f.directory))
	require.NoError(t, os.Rename(unmounted, f.directory))
	require.ErrorContains(t, err, "may be unmounted")
	require.EqualValues(t, 2, logIndex)
	f.addSegment(30)
	f.requireRead(protocol.WatchRequest{}, 2, 3, 4)
}

func TestReadSinceATimeFailsIfAnEventWithoutOneMayFollowIt(t *testing.T) {
	f := newFixture(t)
	f.addSegment(0)
	f.addSegment(0)
	_, err := f.read(protocol.WatchRequest{SinceUnixMillis: 20}, 0)
	require.ErrorContains(t, err, "log index 3 has no time")
	f.addSegment(30, 40)
	_, err = f.read(protocol.WatchRequest{SinceUnixMillis: 20}, 0)
	require.ErrorContains(t, err, "log index 3 has no time")
	f.requireRead(protocol.WatchRequest{SinceUnixMillis: 31}, 5)
	f.requireRead(protocol.WatchRequest{SinceUnixMillis: 20, StartIndex: 4}, 4, 5)
}
