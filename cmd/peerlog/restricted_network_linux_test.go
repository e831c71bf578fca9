package main

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func reserveAddress(t *testing.T) string {
	addresses, release, err := devcluster.ReserveAddresses(1)
	require.NoError(t, err)
	t.Cleanup(release)
	return addresses[0]
}

// startServer runs program with the file config until the test ends, and waits for its listener at address.
func startServer(t *testing.T, address, config, program string, flags ...string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH; `.ci/run` installs it", program)
	}
	path := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	process := exec.CommandContext(t.Context(), program, append(flags, path)...)
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}, time.Minute, 10*time.Millisecond)
}

// startLoadBalancer terminates TLS at address, and passes only HTTP requests for /peerlog on to backendAddress.
func startLoadBalancer(t *testing.T, address, backendAddress string) {
	server := httptest.NewTLSServer(nil) // for its self-signed certificate
	server.Close()
	certificate := server.TLS.Certificates[0]
	privateKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	bundlePath := filepath.Join(t.TempDir(), "bundle.pem")
	require.NoError(t, os.WriteFile(bundlePath, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey})), 0o600))
	startServer(t, address, fmt.Sprintf(`global
	maxconn 200
	nbthread 1
listen peerlog
	mode http
	timeout connect 30s
	timeout client 30s
	timeout server 30s
	timeout tunnel 5m
	bind %s ssl crt %s alpn h2,http/1.1
	http-request deny unless { path /peerlog }
	server node %s
`, address, bundlePath, backendAddress), "haproxy", "-db", "-f")
}

// startHTTPProxy returns the URL of a proxy that needs a password, and connects only to the port of permittedAddress.
func startHTTPProxy(t *testing.T, permittedAddress string) string {
	address := reserveAddress(t)
	host, port, _ := net.SplitHostPort(address)
	_, permittedPort, _ := net.SplitHostPort(permittedAddress)
	config := fmt.Sprintf("Listen %s\nPort %s\nConnectPort %s\nBasicAuth truck secret\nLogLevel Critical\n",
		host, port, permittedPort)
	startServer(t, address, config, "tinyproxy", "-d", "-c")
	return "http://truck:secret@" + address
}

// startRestrictedTruck adds a node behind a load balancer, and the truck 7, which can dial nothing else.
func (c commandLine) startRestrictedTruck(nodeFlags ...string) (directory string, application commandLine) {
	directory = c.t.TempDir()
	balancerAddress, backendAddress := reserveAddress(c.t), reserveAddress(c.t)
	startLoadBalancer(c.t, balancerAddress, backendAddress)
	proxyURL := startHTTPProxy(c.t, balancerAddress)
	c.run(0, append([]string{"member", "add", "public", "--dir", directory,
		"--address", backendAddress, "--address", "wss://" + balancerAddress + "/peerlog"}, nodeFlags...)...)
	c.startJoinedNode(directory, "public")
	c.run(0, "put", "truck/7/route", "Lyon")

	token, _ := c.run(0, "member", "token", "--role", "leaf", "--read", "truck/{name}/", "--write", "truck/{name}/")
	_, stderr := c.run(exitUnknownOutcome, "join", token, "--name", "7", "--dir", directory, "--retry-timeout", "3s",
		"--dial-proxy", strings.Replace(proxyURL, "secret", "mistyped", 1))
	require.NotContains(c.t, stderr, "mistyped")
	c.run(0, "join", token, "--name", "7", "--dir", directory, "--dial-proxy", proxyURL)
	c.startJoinedNode(directory, "7")
	application = c
	application.configPath = filepath.Join(directory, "7-app", node.ClientConfigName)
	application.requireOutput("Lyon\n", "get", "truck/7/route", "--node", "7", "--local", "--retry-timeout", "1m")
	return directory, application
}

func TestTruckBehindAProxyIsServedByOneRelayBehindALoadBalancer(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	directory, application := c.startRestrictedTruck("--role", "relay")
	value := strings.Repeat("0123456789", 100_000)
	application.withStdin(value).run(0, "put", "truck/7/scan", "-", "--retry-timeout", "1m")
	application.requireOutput(value, "get", "truck/7/scan", "--raw", "--node", "7", "--retry-timeout", "1m")
	c.run(0, "key", "rotate", "--config", filepath.Join(directory, "7", node.NodeConfigName))
	c.run(0, "put", "truck/7/route", "Turin")
	c.run(0, "wait", "7")

	stopNodes(t, c.cluster) // the local socket needs no proxy
	application.requireOutput("Turin\n", "get", "truck/7/route", "--node", "7", "--local")
}

func TestTruckBehindAProxyIsFedByAFeedServerBehindALoadBalancer(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.startRestrictedTruck("--role", "follower", "--feed-server")
}
