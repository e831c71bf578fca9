package identity

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyRotationResumesAndKeepsTheFirstKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.pem")
	first, err := LoadOrGeneratePrivateKey(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o640))
	for range maxFormerKeys + 2 {
		unfinished, err := FindKeyRotation(path)
		require.NoError(t, err)
		require.Nil(t, unfinished)
		rotation, err := BeginKeyRotation(path)
		require.NoError(t, err)
		resumed, err := BeginKeyRotation(path)
		require.NoError(t, err)
		require.Equal(t, rotation, resumed)
		require.NoError(t, rotation.Commit())
		require.NoError(t, resumed.Commit())

		stored, err := LoadPrivateKey(path)
		require.NoError(t, err)
		require.Equal(t, rotation.Next, stored)
		require.Equal(t, first.Public(), stored.GetFirstKey())
		require.Contains(t, stored.GetFormerKeys(), rotation.Current.Public())
		require.LessOrEqual(t, len(stored.GetFormerKeys()), maxFormerKeys)
	}
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1, "a former private key remains")
	if info, err := entries[0].Info(); runtime.GOOS != "windows" {
		require.NoError(t, err)
		require.EqualValues(t, 0o640, info.Mode().Perm())
	}
}

func TestLateCommitKeepsTheKeyOfALaterRotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, GeneratePrivateKey().Save(path))
	earlier, err := BeginKeyRotation(path)
	require.NoError(t, err)
	require.NoError(t, earlier.Commit())
	later, err := BeginKeyRotation(path)
	require.NoError(t, err)
	require.NoError(t, earlier.Commit())
	unfinished, err := FindKeyRotation(path)
	require.NoError(t, err)
	require.Equal(t, later, unfinished)
}
