//go:build linux

// Command stalledpath sends a message each millisecond over TCP on a path that stalls, and prints the delay above the
// path's for each congestion control. It needs root. See journal/receive-window.md.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/experiments/packetnet"
	"github.com/delvane/peerlog/internal/tools/bench"
)

const (
	port             = 7000
	maxUnsentBytes   = 256 << 10 // as in the transport
	grownWindowBytes = 4 << 20
)

var (
	mtu          = flag.Int("mtu", 1500, "largest packet in bytes")
	messageBytes = flag.Int("bytes", 10000, "size of a message")
	roundTrip    = flag.Duration("rtt", 0, "round trip of the path")
	maxStall     = flag.Duration("stall", 20*time.Millisecond, "longest stall")
	stallPercent = flag.Int("percent", 10, "share of the time in which the path is stalled")
	warmUp       = flag.Duration("warm-up", time.Second, "load that is not counted")
	lossPercent  = flag.Float64("loss", 0, "percent of packets lost")
	duration     = flag.Duration("duration", 5*time.Second, "length of the load")
	algorithms   = flag.String("algorithms", "bbr,cubic,reno", "to run side by side; a + grows the receive buffer")
)

func require[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// connectHosts returns both ends of a connection between two new hosts, and its links.
func connectHosts(network *packetnet.Network, algorithm string) (sender, receiver net.Conn, links []*packetnet.Link) {
	algorithm, growsBuffer := strings.CutSuffix(algorithm, "+")
	source, destination := require(network.AddHost(false)), require(network.AddHost(false))
	for _, pair := range [][2]*packetnet.Host{{source, destination}, {destination, source}} {
		link := network.AddLink(packetnet.LinkConfig{Delay: *roundTrip / 2, LossPercent: *lossPercent})
		network.Connect(pair[0], pair[1], link)
		links = append(links, link)
	}
	var listener net.Listener
	require(0, destination.RunInNamespace(func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprint(":", port))
		return err
	}))
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require(0, unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm))
			require(0, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes))
		})
	}}
	require(0, source.RunInNamespace(func() (err error) {
		sender, err = dialer.Dial("tcp4", destination.GetAddress(port).String())
		return err
	}))
	receiver = require(listener.Accept())
	if growsBuffer {
		require(0, require(receiver.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
			require(0, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, grownWindowBytes))
			require(0, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
		}))
	}
	return sender, receiver, links
}

func stallLinks(ctx context.Context, links []*packetnet.Link) {
	for *stallPercent > 0 && ctx.Err() == nil {
		stall := rand.N(*maxStall)
		for _, link := range links {
			link.Stall(stall)
		}
		time.Sleep(stall + rand.N(*maxStall)*time.Duration(100-*stallPercent)/time.Duration(*stallPercent))
	}
}

// describeLimits returns the kernel's account of what has held sender back.
func describeLimits(sender net.Conn) (description string) {
	require(0, require(sender.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		info := require(unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO))
		description = fmt.Sprintf(
			"retransmitted %d, cwnd %d x %d, window %d KB, %d ms window-limited, %d buffer-limited",
			info.Total_retrans, info.Snd_cwnd, info.Snd_mss, info.Snd_wnd>>10, info.Rwnd_limited/1000, info.Sndbuf_limited/1000)
	}))
	return description
}

func sendMessages(sender net.Conn, start time.Time) (limits string) {
	defer sender.Close()
	message := make([]byte, *messageBytes)
	for offset := time.Duration(0); offset < *warmUp+*duration; offset += time.Millisecond {
		time.Sleep(time.Until(start.Add(offset)))
		binary.BigEndian.PutUint64(message, uint64(offset))
		require(sender.Write(message))
	}
	return describeLimits(sender)
}

func measureDelays(receiver net.Conn, start time.Time) bench.Histogram {
	delays, message := bench.NewHistogram(), make([]byte, *messageBytes)
	for {
		if _, err := io.ReadFull(receiver, message); err != nil {
			return delays
		}
		if offset := time.Duration(binary.BigEndian.Uint64(message)); offset >= *warmUp {
			delays.RecordDuration(time.Since(start) - offset - *roundTrip/2)
		}
	}
}

func main() {
	flag.Parse()
	network := packetnet.New(*mtu)
	defer network.Close()
	names := strings.Split(*algorithms, ",")
	results := make([]string, len(names))
	var links []*packetnet.Link
	var flows sync.WaitGroup
	start := time.Now().Add(time.Second / 2)
	for index, name := range names {
		sender, receiver, pathLinks := connectHosts(network, name)
		links = append(links, pathLinks...)
		limits := make(chan string, 1)
		flows.Go(func() { limits <- sendMessages(sender, start) })
		flows.Go(func() {
			delays := measureDelays(receiver, start)
			results[index] = fmt.Sprintf("\n  %s %.1f/%.1f/%.1f, %s",
				name, delays.GetMillis(50), delays.GetMillis(90), delays.GetMillis(99), <-limits)
		})
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	time.AfterFunc(*warmUp, func() { stallLinks(ctx, links) })
	flows.Wait()
	fmt.Printf("mtu %d rtt %v stalls %d%% of up to %v, p50/p90/p99 in ms: %s\n",
		*mtu, *roundTrip, *stallPercent, *maxStall, strings.Join(results, ""))
}
