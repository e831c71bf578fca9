package objectstore

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/testkit/s3server"
)

func TestDirectoryStore(t *testing.T) {
	store, err := Open("file:///"+strings.TrimPrefix(filepath.ToSlash(t.TempDir()), "/")+"/new", nil)
	require.NoError(t, err)
	checkStore(t, store)
}

func TestS3Store(t *testing.T) {
	variables := s3server.Start(t)
	getenv := func(name string) string { return variables[name] }
	store, err := Open("s3://"+s3server.Bucket+"/some/prefix/", getenv)
	require.NoError(t, err)
	checkStore(t, store)

	// Neither failure may look like an empty archive.
	absent, err := Open("s3://absent-bucket", getenv)
	require.NoError(t, err)
	_, err = absent.List(t.Context(), "log")
	require.Error(t, err)
	variables["AWS_SECRET_ACCESS_KEY"] = "wrong"
	denied, err := Open("s3://"+s3server.Bucket+"/some/prefix", getenv)
	require.NoError(t, err)
	_, err = Read(t.Context(), denied, "head")
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestReadFailsIfTheServerStallsWithinTheBody(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", "100")
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		assert.NoError(t, http.NewResponseController(response).Flush())
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	variables := map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "region", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret",
	}
	store, err := openBucket("records", "", func(name string) string { return variables[name] }, 300*time.Millisecond)
	require.NoError(t, err)
	_, err = Read(t.Context(), store, "head")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func checkStore(t *testing.T, store Store) {
	ctx := t.Context()
	requireContent := func(name, expected string) {
		content, err := Read(ctx, store, name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	names, err := store.List(ctx, "log")
	require.NoError(t, err)
	require.Empty(t, names)
	_, err = store.Open(ctx, "log/00")
	require.ErrorIs(t, err, fs.ErrNotExist)

	var expectedNames []string
	for number := range 6 {
		name := fmt.Sprintf("%02d", number)
		expectedNames = append(expectedNames, name)
		var winner atomic.Int64
		var writers sync.WaitGroup
		for writer := int64(1); writer <= 3; writer++ {
			writers.Go(func() {
				if err := store.Create(ctx, "log/"+name, fmt.Append(nil, writer)); err == nil {
					assert.Zero(t, winner.Swap(writer), "two writers have created %s", name)
				} else {
					assert.ErrorIs(t, err, fs.ErrExist)
				}
			})
		}
		writers.Wait()
		requireContent("log/"+name, fmt.Sprint(winner.Load()))
	}
	for _, content := range []string{"first", "second"} {
		require.NoError(t, store.Replace(ctx, "head", []byte(content)))
		requireContent("head", content)
	}
	for _, outcome := range []error{io.EOF, io.ErrUnexpectedEOF, nil} {
		_, err = store.Open(ctx, "backups/a")
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.ErrorIs(t, store.Upload(ctx, "backups/a", func(object io.Writer) error {
			_, err := io.WriteString(object, "content")
			assert.NoError(t, err)
			return outcome
		}), outcome)
	}
	requireContent("backups/a", "content")
	names, err = store.List(ctx, "log")
	require.NoError(t, err)
	require.Equal(t, expectedNames, names)
}

func TestOpenNamesWhatIsWrong(t *testing.T) {
	for rawURL, expected := range map[string]string{
		"":                       "expected file:///DIRECTORY",
		"/srv/archive":           "expected file:///DIRECTORY",
		"file://relative/path":   "expected file:///DIRECTORY",
		"s3:///prefix":           "expected file:///DIRECTORY",
		"file:///srv/a#b":        "no user, query or fragment",
		"s3://key:secret@bucket": "no user, query or fragment",
		"s3://bucket/%zz":        "malformed",
		"s3://bucket":            "needs the environment variable AWS_ENDPOINT_URL",
	} {
		_, err := Open(rawURL, func(string) string { return "" })
		require.ErrorContains(t, err, expected, rawURL)
		require.NotContains(t, err.Error(), "secret")
	}
}
