//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// The traffic of a leaf that holds 1/240 of 30,000 writes/s of 1 KB, with the feed's timers.
const (
	messageInterval = 100 * time.Millisecond
	messageBytes    = 12_500
	readTimeout     = 2 * time.Second
	catchUpLag      = time.Second
	peerPort        = 7000
)

// specVariable holds the processSpec of a child process.
const specVariable = "PEERLOG_CARRIER_PROCESS"

type memberSpec struct {
	Key     identity.Key
	Address netip.AddrPort // zero behind NAT
}

type processSpec struct {
	Carrier   string
	Role      membership.Role
	KeyFile   string
	ClusterID identity.ClusterID
	Members   map[membership.Role]memberSpec
	// FirstTime is when message 0 is committed.
	FirstTime, EndTime time.Time
}

func (s *processSpec) getCommitTime(sequence int) time.Time {
	return s.FirstTime.Add(time.Duration(sequence) * messageInterval)
}

func buildMessage(sequence int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(sequence))
	message := make([]byte, messageBytes)
	_, _ = rand.NewChaCha8(seed).Read(message) // never fails
	return message
}

// runProcess runs the relay, the upstream or the leaf. The leaf prints when each message arrived.
func runProcess(encodedSpec string) error {
	spec := new(processSpec)
	if err := json.Unmarshal([]byte(encodedSpec), spec); err != nil {
		return err
	}
	key, err := identity.LoadPrivateKey(spec.KeyFile)
	if err != nil {
		return err
	}
	openStream, err := carriers[spec.Carrier](spec, key, spec.serveFeed)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(context.Background(), spec.EndTime)
	defer cancel()
	for sequence := 0; spec.Role == membership.RoleLeaf && ctx.Err() == nil; {
		if opened, openErr := openStream(ctx); openErr == nil {
			if sequence, err = receiveFeed(ctx, opened, sequence); err != nil {
				return err
			}
		}
	}
	<-ctx.Done()
	return nil
}

func (s *processSpec) serveFeed(child stream) {
	defer child.Close()
	_, request, err := child.ReadFrame()
	first, _ := binary.Uvarint(request)
	for sequence := int(first); err == nil; sequence++ {
		lag := time.Since(s.getCommitTime(sequence))
		time.Sleep(-lag)
		err = child.sendFrame(buildMessage(sequence), lag > catchUpLag)
	}
}

// receiveFeed returns the sequence to resume from when the stream ends. Only a wrong message is an error.
func receiveFeed(ctx context.Context, upstream stream, sequence int) (int, error) {
	defer upstream.Close()
	defer context.AfterFunc(ctx, func() { upstream.Close() })()
	_ = upstream.sendFrame(binary.AppendUvarint(nil, uint64(sequence)), false) // on an error the read fails too
	for ; ; sequence++ {
		_ = upstream.SetReadDeadline(time.Now().Add(readTimeout))
		_, message, err := upstream.ReadFrame()
		if err != nil {
			return sequence, nil
		}
		if !bytes.Equal(message, buildMessage(sequence)) {
			return sequence, fmt.Errorf("message %d has the wrong content", sequence)
		}
		fmt.Println(time.Now().UnixNano())
	}
}
