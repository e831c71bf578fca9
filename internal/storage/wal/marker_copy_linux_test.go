package wal

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMarkerThatIsRestoredFromACopyIsVoid(t *testing.T) {
	for name, testCase := range map[string]struct {
		change func(t *testing.T, path string, content []byte, modified time.Time)
		isVoid bool
	}{
		"overwritten": {isVoid: true, change: func(t *testing.T, path string, content []byte, _ time.Time) {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}},
		"extracted": {isVoid: true, change: func(t *testing.T, path string, content []byte, modified time.Time) {
			var status unix.Statx_t
			if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
				t.Skip("the file system has no birth times")
			}
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.WriteFile(path, content, 0o600))
			require.NoError(t, os.Chtimes(path, modified, modified))
		}},
		"given to its owner and moved": {change: func(t *testing.T, path string, _ []byte, _ time.Time) {
			require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
			require.NoError(t, os.Rename(path, path+".moved"))
			require.NoError(t, os.Rename(path+".moved", path))
		}},
		"written by an earlier release": {change: func(t *testing.T, path string, content []byte, _ time.Time) {
			block := markerBlock{BootIDHash: sha256.Sum256([]byte("boot")), LastIndex: 7} // an idle node repeats its marker
			copy(content, append(encodeBlock(markerMagic, &block), encodeBlock(markerMagic, &markerExtension{Block: block})...))
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "marker")
			file, err := openMarker(nil, path, "boot")
			require.NoError(t, err)
			require.NoError(t, file.Write(Marker{LastIndex: 7}))
			require.NoError(t, file.Close())
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			info, err := os.Stat(path)
			require.NoError(t, err)
			time.Sleep(2 * maxMarkerWriteDelay) // the times of a file follow the real clock

			testCase.change(t, path, content, info.ModTime())
			file, err = openMarker(nil, path, "boot")
			require.NoError(t, err)
			defer file.Close()
			_, isPresent := file.Read()
			require.Equal(t, !testCase.isVoid, isPresent)
			require.NoError(t, file.Write(Marker{LastIndex: 9}))
			_, isPresent = file.Read()
			require.True(t, isPresent)
		})
	}
}
