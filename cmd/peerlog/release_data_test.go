package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// fixtureNodes are the nodes of testdata/releases/make.sh, in the order of their addresses.
var fixtureNodes = []string{"voter-1", "voter-2", "voter-3", "follower-1", "leaf-1", "relay-1"}

// releaseFixture is an unpacked cluster that an earlier release has written.
type releaseFixture struct {
	commandLine
	directory string
	// addresses replaces the addresses of the fixture by free ones.
	addresses *strings.Replacer
}

func unpackRelease(t *testing.T, commit string) releaseFixture {
	directory := t.TempDir()
	archive := filepath.Join("testdata", "releases", commit+".tar.gz")
	output, err := exec.Command("tar", "-x", "-z", "-o", "-f", archive, "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	reserved, release, err := devcluster.ReserveAddresses(len(fixtureNodes))
	require.NoError(t, err)
	t.Cleanup(release)
	var replacements []string
	for index, address := range reserved {
		replacements = append(replacements, fmt.Sprintf("127.77.0.%d:4", index+1), address)
	}
	f := releaseFixture{
		commandLine: commandLine{t: t, configPath: filepath.Join(directory, "cluster", "admin", "client.toml")},
		directory:   directory,
		addresses:   strings.NewReplacer(replacements...),
	}
	f.replaceAddresses("cluster")
	return f
}

func (f releaseFixture) replaceAddresses(clusterName string) {
	paths, err := filepath.Glob(filepath.Join(f.directory, clusterName, "*", "*.toml"))
	require.NoError(f.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(path, []byte(f.addresses.Replace(string(content))), 0o600))
	}
}

func (f releaseFixture) readExpected(name string) string {
	content, err := os.ReadFile(filepath.Join(f.directory, "expected", name))
	require.NoError(f.t, err)
	return strings.TrimSpace(string(content))
}

// startNodes runs nodes of the cluster in the directory clusterName, with the keys of the fixture.
func (f releaseFixture) startNodes(clusterName string, names ...string) (config node.Config) {
	for _, name := range names {
		path := filepath.Join(f.directory, clusterName, name, "node.toml")
		var err error
		config, err = node.LoadConfig(path)
		require.NoError(f.t, err)
		config.KeyFile = filepath.Join(f.directory, "cluster", name, "key.pem")
		config.HTTPAddress = "off"
		config.TrustDiskOffline = name == "follower-1" || name == "leaf-1"
		require.NoError(f.t, config.Save(path))
		subcommand := "node"
		if name == "relay-1" {
			subcommand = "relay"
		}
		startNode(f.t, subcommand, path)
	}
	return config
}

func (f releaseFixture) updateClient(update func(*client.Config)) {
	config, err := client.LoadConfig(f.configPath)
	require.NoError(f.t, err)
	update(&config)
	require.NoError(f.t, config.Save(f.configPath))
}

func (f releaseFixture) requireKeys(flags ...string) {
	f.t.Helper()
	f.requireOutput("Lyon\n", append([]string{"get", "truck/7/route", "--retry-timeout=1m"}, flags...)...)
	f.run(exitNoMatch, append([]string{"get", "truck/8/route"}, flags...)...)
}

func (f releaseFixture) requireEvents(flags ...string) {
	f.t.Helper()
	output, _ := f.run(0, append([]string{"log", "read", "truck/7/events"}, flags...)...)
	require.Regexp(f.t, `^7\tappend\t.*\tdeparted\t.*\n8\tappend\t.*\tarrived\t.*\n$`, output)
}

func (f releaseFixture) requireRequestResult() {
	f.t.Helper()
	output, _ := f.run(0, "put", "invoice/1", "paid", "--request-id=invoice-1")
	require.Contains(f.t, output, f.readExpected("request-result"))
}

// requireOutboxOfVersion3 expects the fixture's pending writes to apply once, and its rejected write to stay listed.
func (f releaseFixture) requireOutboxOfVersion3() {
	f.t.Helper()
	listed, _ := f.run(0, "outbox", "list", "--node=leaf-1")
	require.Regexp(f.t, `truck/7/refused\trejected`, listed)
	f.run(0, "outbox", "dismiss", regexp.MustCompile(`\d+\.\d+`).FindString(listed), "--node=leaf-1")
	f.run(0, "log", "append", "truck/7/queued", "upgraded", "--queue", "--node=leaf-1")
	f.run(0, "outbox", "flush", "--node=leaf-1")
	output, _ := f.run(0, "log", "read", "truck/7/queued")
	require.Regexp(f.t, `^.*\tuploaded\t.*\n.*\tfirst-pending\t.*\n.*\tsecond-pending\t.*\n.*\tupgraded\t.*\n$`, output)
}

func TestDataDirectoriesOfEachReleaseOpenWhole(t *testing.T) {
	for _, commit := range []string{"96579a4", "5ff527e", "186963a6"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			f := unpackRelease(t, commit)
			// No voter runs yet, so these nodes can answer only from their own files.
			for _, name := range []string{"follower-1", "leaf-1"} {
				config := f.startNodes("cluster", name)
				key, _ := f.run(0, "keygen", "--show", config.KeyFile)
				seed := client.Seed{Role: config.Role, Addresses: config.AdvertiseAddresses}
				require.NoError(t, seed.Key.UnmarshalText([]byte(strings.TrimSpace(key))))
				f.updateClient(func(admin *client.Config) { admin.Seeds = append(admin.Seeds, seed) })
				f.requireKeys("--local", "--node="+name)
			}

			f.startNodes("cluster", "voter-1", "voter-2", "voter-3", "relay-1")
			replicas := fixtureNodes[:len(fixtureNodes)-1]
			f.run(0, append([]string{"wait"}, replicas...)...)
			for _, name := range replicas {
				f.requireKeys("--node=" + name)
				f.requireEvents("--node=" + name)
			}
			f.requireOutput("12\n", "get", "depot/1/stock")
			f.requireRequestResult()
			lease, _ := f.run(0, "lease", "get", f.readExpected("lease"))
			require.Contains(t, lease, "truck/7/online")
			f.run(exitNotApplied, "lock", "dock/3", "--try", "--", "true")
			f.run(0, "put", "dock-state/3", "loading", "--guard", f.readExpected("lock-guard"))
			if commit == "186963a6" {
				f.requireOutboxOfVersion3()
			}
			f.run(0, "verify")
			f.waitForOutput(`relay-1 +relay +- +live`, "status")
		})
	}
}

func TestBackupsOfEachReleaseRestoreWhole(t *testing.T) {
	for _, test := range []struct {
		commit, fileName string
		hasEvents        bool
	}{
		{commit: "96579a4", fileName: "default.backup"},
		{commit: "5ff527e", fileName: "no-events.backup"},
		{commit: "5ff527e", fileName: "default.backup", hasEvents: true},
		{commit: "186963a6", fileName: "no-events.backup"},
		{commit: "186963a6", fileName: "default.backup", hasEvents: true},
	} {
		t.Run(test.commit+"/"+test.fileName, func(t *testing.T) {
			t.Parallel()
			f := unpackRelease(t, test.commit)
			f.configPath = "" // the old cluster is not running, so restore must not ask it
			f.run(0, "restore", "--from", filepath.Join(f.directory, test.fileName), "--keep-backup-members",
				"--dir", filepath.Join(f.directory, "restored"))
			f.replaceAddresses("restored")
			config := f.startNodes("restored", "voter-1", "voter-2", "voter-3")
			f.configPath = filepath.Join(f.directory, "cluster", "admin", "client.toml")
			f.updateClient(func(admin *client.Config) { admin.ClusterID = config.ClusterID })

			f.requireKeys()
			f.requireOutput("12\n", "get", "depot/1/stock")
			f.requireRequestResult()
			if test.hasEvents {
				f.requireEvents()
			}
		})
	}
}
