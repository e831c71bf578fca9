package outbox

import (
	"context"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// refuseVersion4 passes on an upload as a leader of version 3 would take it.
func refuseVersion4(upload UploadFunc) UploadFunc {
	return func(ctx context.Context, encoded []byte) ([]byte, error) {
		if _, _, err := queued.DecodeUpload(encoded); err != nil || queued.NeedsSignedResult(encoded) {
			return nil, protocol.Errorf(protocol.CodeInvalidArgument, "the upload has trailing bytes")
		}
		return upload(ctx, encoded)
	}
}

func TestFalseResultOfAnUpstreamResolvesNoWrite(t *testing.T) {
	f := newFixture(t)
	f.uploadEach("first")
	falseResult := (&queued.Result{ResolvedCount: 1}).Append(nil)
	earlierResult := queued.SignResult(f.uploads[0], falseResult, clusterID, version.V4, leaderKey)
	reportFalsely := func(context.Context, []byte) ([]byte, error) { return falseResult, nil }
	signFalsely := func(signedID identity.ClusterID, key identity.PrivateKey) UploadFunc {
		return func(_ context.Context, upload []byte) ([]byte, error) {
			return queued.SignResult(upload, falseResult, signedID, version.V4, key), nil
		}
	}
	f.mustQueue("second")
	for name, upload := range map[string]UploadFunc{
		"unsigned":                  reportFalsely,
		"of a false version 3":      refuseVersion4(reportFalsely),
		"of an earlier upload":      func(context.Context, []byte) ([]byte, error) { return earlierResult, nil },
		"signed by the upstream":    signFalsely(clusterID, identity.GeneratePrivateKey()),
		"of the cluster's ancestor": signFalsely(identity.ClusterID{8}, leaderKey),
	} {
		require.NoError(t, f.store.Close())
		f.reboot()
		f.uploader.config.Upload = upload
		_, err := f.uploader.UploadNext(t.Context())
		require.Error(t, err, name)
		require.EqualValues(t, 1, f.getStatus().PendingCount, name)
	}
	f.uploader.config.Upload = f.upload
	f.drain()
	require.Equal(t, []string{"first", "second"}, f.applied)
}

func TestLeaderOfVersion3MayFollowOneOfVersion4BeforeTheRise(t *testing.T) {
	f := newFixtureWithVersion(t, version.V3)
	f.uploadEach("signed")
	f.uploader.config.Upload = refuseVersion4(f.upload)
	f.uploadEach("unsigned")
	require.Equal(t, []string{"signed", "unsigned"}, f.applied)
}

func (f *fixture) queueNamed(value, requestName string, age time.Duration) {
	write := queued.NewWrite(makeAppend(grantedTopic, value), requestName, time.Now().Add(-age).UnixMilli())
	_, err := f.store.Append(f.t.Context(), Addition{
		ClusterID: f.clusterID, Outbox: "truck", Writer: "truck-app", Writes: []queued.Write{write},
		Sign: func(batch *queued.Batch) error {
			f.signer.Sign(batch)
			return nil
		},
	})
	require.NoError(f.t, err)
}

func TestOldStringIDIsRejectedBelowClusterVersion4(t *testing.T) {
	for _, leaderVersion := range []version.Protocol{version.V3, version.V4} {
		f := newFixtureWithVersion(t, version.V3)
		if leaderVersion == version.V3 {
			f.uploader.config.Upload = refuseVersion4(f.upload)
		}
		f.queueNamed("no ID", "", 30*time.Hour)
		f.queueNamed("old string", "scan-1", 30*time.Hour)
		f.queueNamed("UUID", uuid.Must(uuid.NewV7()).String(), 30*time.Hour)
		f.queueNamed("sequence", "peerlog:sequence:1:scanner", 30*time.Hour)
		f.queueNamed("recent string", "scan-2", 17*time.Hour)
		f.drain()
		require.Equal(t, []string{"no ID", "UUID", "sequence", "recent string"}, f.applied)
		require.Equal(t, map[string]protocol.Code{"old string": protocol.CodeRequestIDExpired}, f.listRefusals())
	}
}
