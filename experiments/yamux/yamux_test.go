// Package yamux measures libp2p's yamux with the loads of the benchmarks in
// internal/network/transport, whose own multiplexer replaced it. See journal/carrier.md.
package yamux

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/libp2p/go-yamux/v5"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// openStream returns both ends of a yamux stream over TLS on loopback.
func openStream(b *testing.B) (local, remote net.Conn) {
	certificate, err := identity.GeneratePrivateKey().NewCertificate()
	require.NoError(b, err)
	tlsConfig := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
	require.NoError(b, err)
	defer listener.Close()
	outbound, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	inbound, err := listener.Accept()
	require.NoError(b, err)

	config := yamux.DefaultConfig()
	config.InitialStreamWindowSize, config.MaxStreamWindowSize, config.LogOutput = 256<<10, 16<<20, io.Discard
	client, err := yamux.Client(tls.Client(outbound, tlsConfig), config, nil)
	require.NoError(b, err)
	server, err := yamux.Server(inbound, config, nil)
	require.NoError(b, err)
	b.Cleanup(func() { client.Close(); server.Close() })
	local, err = client.Open(b.Context())
	require.NoError(b, err)
	remote, err = server.Accept()
	require.NoError(b, err)
	return local, remote
}

func BenchmarkThroughput(b *testing.B) {
	for _, frameBytes := range []int{1 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("%dKiB", frameBytes>>10), func(b *testing.B) {
			local, remote := openStream(b)
			frame := wire.AppendFrame(nil, 1, make([]byte, frameBytes))
			b.SetBytes(int64(frameBytes))
			b.ResetTimer()
			go func() { // the reader reports a failed write
				writer := bufio.NewWriterSize(local, 64<<10)
				for range b.N {
					_, _ = writer.Write(frame)
				}
				_ = writer.Flush()
			}()
			reader := wire.NewFrameReader(bufio.NewReader(remote), frameBytes)
			for range b.N {
				if _, _, err := reader.ReadFrame(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	local, remote := openStream(b)
	go func() { _, _ = io.Copy(remote, remote) }()
	frame, reader := wire.AppendFrame(nil, 1, []byte("ping")), wire.NewFrameReader(local, 4)
	for b.Loop() {
		_, err := local.Write(frame)
		if err == nil {
			_, _, err = reader.ReadFrame()
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
