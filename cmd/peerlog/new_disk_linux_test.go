package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// newInstaller returns a function that runs install.sh for directory below root, with no effect on this machine.
func newInstaller(t *testing.T, root string) func(directory string) (output string, err error) {
	release, stubs := filepath.Join(t.TempDir(), "release"), t.TempDir()
	require.NoError(t, os.CopyFS(release, os.DirFS("../../packaging")))
	require.NoError(t, os.Symlink(clustertest.BuildExecutable(t), filepath.Join(release, "peerlog")))
	for _, name := range []string{"systemctl", "useradd", "chown", "sync"} {
		require.NoError(t, os.Symlink("/bin/true", filepath.Join(stubs, name)))
	}
	return func(directory string) (string, error) {
		command := exec.CommandContext(t.Context(), "sh", filepath.Join(release, "install.sh"), directory)
		command.Env = append(os.Environ(), "DESTDIR="+root, "PATH="+stubs+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		return string(output), err
	}
}

func TestDeployKeepsWritablePathsAndExplainsALostKey(t *testing.T) {
	c, root, parent := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir(), t.TempDir()
	c.run(0, "member", "add", "depot", "--role", "follower", "--dir", parent)
	install, directory := newInstaller(t, root), filepath.Join(parent, "depot")
	requireInstall := func() {
		output, err := install(directory)
		require.NoError(t, err, output)
	}
	requireInstall()
	unitPath := filepath.Join(root, "etc/systemd/system/peerlog@.service")
	for _, line := range []string{"ReadWritePaths=/a\n", "ReadWritePaths=/b\n", ""} {
		require.NoError(t, os.WriteFile(unitPath, []byte("[Service]\n"+line), 0o600))
		requireInstall()
	}
	dropIn, err := os.ReadFile(unitPath + ".d/read-write-paths.conf")
	require.NoError(t, err)
	require.Equal(t, "[Service]\nReadWritePaths=/a\nReadWritePaths=/b\n", string(dropIn))

	keyPath := filepath.Join(directory, "key.pem")
	require.NoError(t, os.Remove(keyPath)) // as after a rotation
	require.NoError(t, os.RemoveAll(filepath.Join(root, "var")))
	output, err := install(directory)
	require.Error(t, err)
	require.Contains(t, output, "peerlog member update depot --key")
	key, _ := c.run(0, "keygen", keyPath)
	c.run(0, "member", "update", "depot", "--key", strings.TrimSpace(key))
	requireInstall()
}

func TestJoinAfterTheLossOfADiskNamesTheCommandsThatAdmitIt(t *testing.T) {
	c, newDisk := startCommandLine(t, devcluster.Options{Voters: 1}), t.TempDir()
	token, _ := c.run(0, "member", "token", "--role", "leaf", "--read", "truck/{name}/", "--uses", "2")
	c.run(0, "join", token, "--name", "8", "--dir", t.TempDir())
	_, stderr := c.run(exitNotApplied, "join", token, "--name", "8", "--dir", newDisk)
	commands := regexp.MustCompile(`peerlog (member update .*)`).FindAllStringSubmatch(stderr, -1)
	require.Len(t, commands, 2)
	for _, command := range commands {
		c.run(0, strings.Fields(command[1])...)
	}
	c.run(0, "join", token, "--name", "8", "--dir", newDisk)
}
