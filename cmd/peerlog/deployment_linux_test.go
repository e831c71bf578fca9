package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

const scriptTimeout = 4 * time.Minute

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// workstation runs scripts as one shell would: the directory and the exported variables
// carry over. The programs of testdata/host simulate ssh and systemd on this machine.
type workstation struct {
	t              *testing.T
	environment    []string
	processGroupID int
	addresses      *strings.Replacer
}

func startWorkstation(t *testing.T) *workstation {
	directory, hosts := t.TempDir(), t.TempDir()
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)

	// The leader of the process group kills it when its input closes, even if the test process is killed.
	leader := exec.Command("sh", "-c", "read line; kill -KILL 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := leader.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, leader.Start())
	t.Cleanup(func() {
		input.Close()
		_ = leader.Wait()
		require.NoError(t, exec.Command("find", hosts, "-maxdepth", "1", "-name", "*.lock", "-exec", "flock", "{}", "true", ";").Run())
		if t.Failed() {
			logs, _ := exec.Command("find", hosts, "-maxdepth", "1", "-name", "*.log", "-exec", "tail", "{}", "+").Output()
			t.Logf("%s", logs)
		}
	})

	// All of 127.0.0.0/8 is loopback, so a random part of it keeps concurrent runs apart.
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	w := &workstation{t: t, processGroupID: leader.Process.Pid}
	w.addresses = strings.NewReplacer("10.0.1.", network, "10.0.2.", network, "10.0.3.", network, "10.0.4.", network,
		"relay-1.example.com", network+"101", "relay-2.example.com", network+"102", "relay-3.example.com", network+"103")
	w.environment = append(os.Environ(), "HOSTS_SOCKET="+serveStartReports(t, hosts),
		"PATH="+filepath.Join(repository, "cmd/peerlog/testdata/host")+":"+os.Getenv("PATH"), "HOSTS="+hosts, "GOMAXPROCS=2",
		"BASH_ENV="+filepath.Join(hosts, "shell-state"), "DIRECTORY="+directory, "REPOSITORY="+repository, "EXECUTABLE="+clustertest.BuildExecutable(t),
		"PEERLOG_HTTP_ADDRESS=off", "PEERLOG_RETRY_TIMEOUT=1m", "PEERLOG_ELECTION_TIMEOUT=1s") // the machine may be busy
	w.run(`cd "$DIRECTORY"
		cp -r "$REPOSITORY/packaging" release
		cp "$EXECUTABLE" release/peerlog
		tar -cf - release | gzip -1 > peerlog-test-linux-amd64.tar.gz
		sha256sum *.tar.gz > SHA256SUMS`)
	return w
}

// serveStartReports returns a NOTIFY_SOCKET, and creates the file started-PID in hosts for each report.
func serveStartReports(t *testing.T, hosts string) (address string) {
	address = fmt.Sprint("@peerlog-test-", rand.Uint64())
	socket, err := net.ListenPacket("unixgram", address)
	require.NoError(t, err)
	var reader sync.WaitGroup
	t.Cleanup(func() { socket.Close(); reader.Wait() })
	reader.Go(func() {
		for message := make([]byte, 100); ; {
			size, _, err := socket.ReadFrom(message)
			if err != nil {
				return
			}
			if processID, isReady := strings.CutPrefix(string(message[:size]), "READY=1\nMAINPID="); isReady {
				assert.NoError(t, os.WriteFile(filepath.Join(hosts, "started-"+processID), nil, 0o600))
			}
		}
	})
	return address
}

// run requires every command of script to succeed, and returns the output.
func (w *workstation) run(script string) string {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), scriptTimeout)
	defer cancel()
	const saveState = `{ export -p; printf 'cd %q\n' "$PWD"; } > "$BASH_ENV"`
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script+"\n"+saveState)
	command.Env, command.WaitDelay = w.environment, 10*time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: w.processGroupID}
	output, err := command.CombinedOutput()
	require.NoError(w.t, err, "%s\n%s", script, output)
	return string(output)
}

var truckCommandPattern = regexp.MustCompile(`(?m)^(sudo .*) # on the truck$`)

// moveToTruck makes the marked commands of root run on the host truck, whose image has the release and the token.
func moveToTruck(script string) string {
	const copyImage = `[ -d "$$HOSTS/truck" ] || { mkdir "$$HOSTS/truck"; cp peerlog* install.sh token "$$HOSTS/truck"; }`
	return truckCommandPattern.ReplaceAllString(script, copyImage+"\nssh truck $1")
}

// sectionTest is what happens around the commands of one section of a page.
type sectionTest struct{ before, after string }

// followPage runs the sh blocks of each section. Every section that has any needs an entry in tests.
func (w *workstation) followPage(name string, tests map[string]sectionTest) {
	page, err := os.ReadFile("../../docs/" + name)
	require.NoError(w.t, err)
	for section := range strings.SplitSeq(string(page), "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		script := ""
		for _, block := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
			script += w.addresses.Replace(moveToTruck(block[1]))
		}
		if script == "" {
			continue
		}
		for _, address := range regexp.MustCompile(`[\w.$-]+:\d+`).FindAllString(script, -1) {
			require.Regexp(w.t, `^127\.`, address, "%s has an address with no loopback replacement", name)
		}
		require.Contains(w.t, tests, title)
		w.run(tests[title].before)
		w.t.Logf("%s:\n%s", title, w.run(script))
		w.run("set -x\n" + tests[title].after)
		delete(tests, title)
	}
	require.Empty(w.t, tests, "sections that %s lacks", name)
}

func TestDeploymentAndRunbook(t *testing.T) {
	w := startWorkstation(t)
	const truckHasRoute = `test "$(peerlog get truck/7/route --node truck-7)" = Turin` + "\n"
	const truckIsOnServer = `until [[ $(peerlog status | awk '$1 == "truck-7" {print $7}') == feed-* ]]; do sleep 1; done`
	listVoters := func(names string) string {
		return `test "$(peerlog member list | awk '$2 == "voter" {print $1}' | xargs)" = "$(echo ` + names + `)"` + "\n"
	}
	w.followPage("deployment.md", map[string]sectionTest{
		"1. Unpack a release":                   {after: `peerlog --version`},
		"2. Create the cluster":                 {after: `test "$(stat -c %a cluster/*/key.pem | sort -u)" = 600`},
		"3. Start the nodes":                    {after: listVoters("voter-{1..7}")},
		"4. Add a depot, a truck and a service": {after: truckHasRoute + truckIsOnServer},
	})
	w.followPage("trucks.md", map[string]sectionTest{
		"1. Make a token":                       {after: `test -s token`},
		"2. Install the truck":                  {after: `ssh truck test ! -e token`},
		"3. Read the route":                     {after: `test "$(peerlog get truck/8/route --node 8)" = Milan`},
		"Read offline without the local socket": {after: truckHasRoute},
		"Write while offline": {
			after: `test "$(peerlog log read truck/8/done/ | grep -c delivered)" = 1
				ssh truck 'test ! -e token && ./install.sh --join token 8 &&
					peerlog key rotate --config /var/lib/peerlog/8/node.toml && ./install.sh /var/lib/peerlog/8'
				peerlog wait 8; ssh truck systemctl stop peerlog@8; peerlog member remove 8 8-app; rm "$HOSTS"/8.*`,
		},
	})
	w.followPage("runbook.md", map[string]sectionTest{
		"Upgrade the nodes": {
			before: `cat "$HOSTS"/*.pid > old-pids`,
			after:  truckHasRoute + `test -z "$(cat old-pids "$HOSTS"/*.pid | sort | uniq -d)"`,
		},
		"Replace a voter": {after: listVoters("voter-1 voter-{3..8}") + `peerlog member config admin | grep "$(peerlog keygen --show cluster/voter-8/key.pem)"`},
		"Revoke a truck": {
			before: `ssh truck-7 systemctl stop peerlog@truck-7; cp -r "$HOSTS/truck-7" stolen
				cp -r cluster/truck-7-app stolen/`,
			after: truckHasRoute + `key=$(peerlog keygen --show stolen/var/lib/peerlog/truck-7/key.pem)
				members=$(peerlog member list); [[ $members != *$key* ]]
				[[ $members != *$(peerlog keygen --show stolen/truck-7-app/key.pem)* ]]`,
		},
		"Change a node's key": {
			before: `peerlog keygen --show cluster/truck-7/key.pem > old-key`,
			after: `[[ $(peerlog member list) != *$(cat old-key)* ]]
				./deploy.sh truck-7 cluster/truck-7; peerlog wait truck-7
				grep -f old-key "$HOSTS"/truck-7/var/lib/peerlog/truck-7/data/owner.json
			` + truckHasRoute,
		},
		"Free a full disk": {
			before: `ssh voter-3 'systemctl stop peerlog@voter-3 && cd /var/lib/peerlog/voter-3 &&
				mv data ../disk && ln -s ../disk data && mkdir data/old-1 && touch data/replica/erased'
				./deploy.sh voter-3 cluster/voter-3`,
			after: `peerlog retention show | grep 'retention 50 GB'
				ssh voter-3 'cd /var/lib/peerlog/voter-3 && test -L data -a -d data/old-1 -a ! -e data/replica/erased'
				peerlog get truck/7/route --node voter-3 --local`,
		},
		"Replace a site": {
			before: `kill -KILL $(cat "$HOSTS"/{voter-{1,3,8},relay-1,feed-1}.pid); peerlog put site/A lost`,
			after:  truckHasRoute + listVoters("voter-{4..7} voter-{9..11}"),
		},
		"Undo a write": {after: `test "$(peerlog get dock/3/owner)" = truck-7`},
		"Back up and restore": {
			before: `grep cluster_id "$PEERLOG_CONFIG" > old-id`,
			after:  truckHasRoute + `test "$(grep cluster_id "$PEERLOG_CONFIG")" != "$(cat old-id)"; peerlog put --config cluster/dispatch/client.toml truck/7/route Bern`,
		},
	})
}
