package snapshot

import (
	"context"
	"io"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/storetest"
	"github.com/delvane/peerlog/internal/testkit/race"
)

// imageFixture is a source whose snapshot has several chunks.
type imageFixture struct {
	t        *testing.T
	source   *storetest.Replica
	model    *storetest.Model
	exporter *Exporter
}

func newImageFixture(t *testing.T) *imageFixture {
	return newImageFixtureOnDisk(t, vfs.NewCrashableMem())
}

func newImageFixtureOnDisk(t *testing.T, disk vfs.FS) *imageFixture {
	source := storetest.NewReplica(t, store.Options{FS: disk})
	f := &imageFixture{t: t, model: storetest.NewModel(1, 4000, 1000), source: source}
	f.commit(300)
	f.exporter = NewExporter(ExporterConfig{
		Store: f.source.Store, Log: f.source.Log, Logger: slog.New(slog.DiscardHandler), MinImageBytes: 1,
	})
	t.Cleanup(f.exporter.Close)
	return f
}

func (f *imageFixture) commit(entryCount int) {
	require.NoError(f.t, f.source.Commit(f.model.Generate(entryCount)))
}

// transfer is one attempt of a receiver.
type transfer struct {
	fixture *imageFixture
	replica *storetest.Replica
	target  *store.Import
	source  Source
	chunks  [][]byte
}

// start begins or resumes a snapshot for replica, which is a new one if nil.
func (f *imageFixture) start(replica *storetest.Replica) *transfer {
	if replica == nil {
		replica = storetest.NewReplica(f.t, store.Options{})
	}
	target, err := replica.OpenImport(Everything)
	require.NoError(f.t, err)
	source, err := f.exporter.Open(Request{Cursor: target.Cursor(), Filter: Everything, Version: version.Current})
	require.NoError(f.t, err)
	f.t.Cleanup(source.Close)
	return &transfer{fixture: f, replica: replica, target: target, source: source}
}

func (r *transfer) receive(chunkCount int) {
	for ; chunkCount > 0 && !r.target.IsComplete(); chunkCount-- {
		chunk, err := r.source.Next(r.fixture.t.Context())
		require.NoError(r.fixture.t, err)
		require.NoError(r.fixture.t, r.target.Add(chunk))
		r.chunks = append(r.chunks, chunk)
	}
}

// finish checks that the receiver ends with the current state of the source.
func (r *transfer) finish() {
	t := r.fixture.t
	r.receive(1000)
	_, err := r.source.Next(t.Context())
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, r.fixture.source.Position().RaftIndex, r.source.RaftIndex())
	r.source.Close()
	position, err := r.target.Install()
	require.NoError(t, err)
	require.Equal(t, r.fixture.source.Position(), position)
	r.replica.CheckState(t, r.fixture.model)
}

func (r *transfer) usesImage() bool {
	reader, isReader := r.source.(*imageReader)
	return isReader && reader.image != nil
}

func TestReceiversShareAnImageAndEndAtTheCurrentState(t *testing.T) {
	f := newImageFixture(t)
	first := f.start(nil)
	first.receive(2)
	f.commit(5)
	second := f.start(nil)
	second.receive(3) // it overtakes the first one
	f.commit(5)
	first.finish()
	f.commit(5)
	second.finish()
	f.commit(5)
	late := f.start(nil)
	late.finish()

	imageChunkCount := len(f.exporter.image.chunks)
	require.Greater(t, imageChunkCount, 3)
	for _, other := range []*transfer{second, late} {
		require.Equal(t, first.chunks[:imageChunkCount], other.chunks[:imageChunkCount])
	}
}

func TestInterruptedReceiverResumesInTheImageOrWithoutIt(t *testing.T) {
	f := newImageFixture(t)
	interrupted := f.start(nil)
	for _, keepsImage := range []bool{true, false} {
		interrupted.receive(2)
		doneBytes, _ := interrupted.target.Progress()
		interrupted.source.Close()
		require.NoError(t, interrupted.target.Close())
		f.commit(5)
		if !keepsImage {
			f.exporter.Close()
		}
		interrupted = f.start(interrupted.replica)
		require.Equal(t, keepsImage, interrupted.usesImage())
		resumedBytes, _ := interrupted.target.Progress()
		require.Equal(t, doneBytes, resumedBytes)
	}
	interrupted.finish()
	info, err := store.InspectChunk(interrupted.chunks[0])
	require.NoError(t, err)
	require.EqualValues(t, 5, info.Number)
}

func TestReplicaWithDataGetsNoImage(t *testing.T) {
	f := newImageFixture(t)
	f.start(nil).finish()
	replica := storetest.NewReplica(t, store.Options{})
	require.NoError(t, replica.Commit(f.model.Entries[:20]))
	behind := f.start(replica)
	require.False(t, behind.usesImage(), "only its own export compares its values with those of the source")
	behind.finish()
}

func TestReceiverContinuesWithoutADamagedImage(t *testing.T) {
	f := newImageFixture(t)
	f.start(nil).finish()
	damaged := f.exporter.image
	_, err := damaged.file.WriteAt([]byte("damage"), damaged.chunks[2].offset+100)
	require.NoError(t, err)
	second := f.start(nil)
	second.receive(3)
	require.False(t, second.usesImage())
	second.finish()
	require.Nil(t, damaged.file)
}

func TestOutdatedImageIsLeftAndReplaced(t *testing.T) {
	f := newImageFixture(t)
	slow := f.start(nil)
	slow.receive(1)
	f.start(nil).finish()
	outdated := f.exporter.image
	f.commit(600)
	slow.receive(1)
	require.False(t, slow.usesImage())
	slow.finish()
	f.start(nil).finish()
	require.NotSame(t, outdated, f.exporter.image)
	require.Nil(t, outdated.file)
}

func TestUnusedImageIsRemoved(t *testing.T) {
	race.SerializeGoroutines()
	synctest.Test(t, func(t *testing.T) {
		f := newImageFixture(t)
		listFiles := func() []string {
			require.NoError(t, f.source.Maintain(t.Context()))
			names, err := f.source.Options.FS.List(f.source.Options.Directory)
			require.NoError(t, err)
			return names
		}
		before := listFiles()
		f.start(nil).finish()
		require.Len(t, listFiles(), len(before)+1)
		time.Sleep(ResumeTimeout + 2*imageCheckInterval)
		require.ElementsMatch(t, before, listFiles())
	})
}

func TestImageGivesWayToAFullDisk(t *testing.T) {
	race.SerializeGoroutines()
	for name, isImageComplete := range map[string]bool{"failed write": false, "no headroom": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := storetest.NewLimitedDisk(vfs.NewMem(), 256<<20, syscall.ENOSPC)
				f := newImageFixtureOnDisk(t, disk)
				if isImageComplete {
					f.start(nil).finish()
				}
				receiver := f.start(nil)
				receiver.receive(2)
				require.True(t, receiver.usesImage())
				disk.FillUp()
				if isImageComplete {
					time.Sleep(imageCheckInterval * 7 / 8)
					disk.FillUp() // the store has removed the spool meanwhile
					time.Sleep(imageCheckInterval * 9 / 8)
				}
				receiver.receive(1)
				require.False(t, receiver.usesImage())
				require.Nil(t, f.exporter.image.file)
				receiver.finish()
				later := f.start(nil)
				require.False(t, later.usesImage())
				later.finish()
			})
		})
	}
}

func TestLeafDoesNotWaitForAFullSnapshot(t *testing.T) {
	f := newImageFixture(t)
	require.True(t, f.exporter.fullReads.TryAcquire(1))
	source, err := f.exporter.Open(Request{Filter: store.Filter{Prefixes: membership.Prefixes{"a/"}}})
	require.NoError(t, err)
	defer source.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, SendChunks(ctx, source, func(Chunk) error { return nil }))
}
