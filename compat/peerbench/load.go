package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/compat/internal/cluster"
	"github.com/delvane/peerlog/internal/tools/bench"
)

const (
	keyCount   = 1_000_000
	keyBytes   = len("key/1000000")
	valueBytes = 1024
	// A value is its key, a 4-byte offset into the corpus, and the corpus from that offset.
	headerBytes    = keyBytes + 4
	requestTimeout = 30 * time.Second
	// readBackCount is the number of keys that each sender verifies after a step.
	readBackCount = 32
)

// session is one sender's connection to a system.
type session interface {
	// putAsync calls done once, from any goroutine. It does not retain value.
	putAsync(ctx context.Context, key string, value []byte, done func(error))
	// flush sends the puts that the session has buffered.
	flush(ctx context.Context)
	get(ctx context.Context, key string) ([]byte, error)
}

// step is one measurement. Its fields are exported for the JSON sent to a Dragonboat replica.
type step struct {
	// Window bounds the puts in flight.
	Window int
	// Rate makes the load open loop, with latency from the scheduled time, unless it is 0.
	Rate             int
	WarmUp, Duration time.Duration
	IsIncompressible bool
	LeaderPID        int
	ServerPIDs       []int
}

type result struct {
	Rate, P50Millis, P99Millis       float64
	LeaderCPUMicros, ServerCPUMicros float64
	ErrorCount                       int
}

// sender generates the puts of one session.
type sender struct {
	session
	corpus []byte

	mutex            sync.Mutex
	latencies        []time.Duration
	errorCount       int
	acknowledgedKeys [readBackCount]string
}

// runStep divides the load among sessions, and then reads back the last keys that each wrote.
func runStep(ctx context.Context, sessions []session, s step) (result, error) {
	corpus := bench.GenerateCorpus(rand.New(rand.NewPCG(rand.Uint64(), 0)), s.IsIncompressible)
	ctx, cancel := context.WithTimeout(ctx, s.WarmUp+s.Duration+requestTimeout)
	defer cancel()
	readCPU := func() [2]float64 {
		return [2]float64{cluster.SumCPUSeconds(s.LeaderPID), cluster.SumCPUSeconds(s.ServerPIDs...)}
	}
	senders, start := make([]*sender, len(sessions)), time.Now()
	var sending sync.WaitGroup
	for index, opened := range sessions {
		senders[index] = &sender{session: opened, corpus: corpus}
		share := s
		share.Window, share.Rate = s.Window/len(sessions), s.Rate/len(sessions)
		sending.Go(func() { senders[index].sendPuts(ctx, share, start) })
	}
	time.Sleep(s.WarmUp)
	initialCPU := readCPU()
	sending.Wait()
	elapsed, finalCPU := time.Since(start)-s.WarmUp, readCPU()

	var measured result
	var latencies []time.Duration
	var reading errgroup.Group
	for _, finished := range senders {
		latencies, measured.ErrorCount = append(latencies, finished.latencies...), measured.ErrorCount+finished.errorCount
		reading.Go(func() error { return finished.verifyKeys(ctx) })
	}
	if err := reading.Wait(); err != nil {
		return measured, err
	} else if len(latencies) == 0 {
		return measured, errors.New("no put succeeded after the warm-up")
	}
	slices.Sort(latencies)
	count := float64(len(latencies))
	measured.Rate = count / elapsed.Seconds()
	measured.P50Millis, measured.P99Millis = latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3
	measured.LeaderCPUMicros, measured.ServerCPUMicros = (finalCPU[0]-initialCPU[0])/count*1e6, (finalCPU[1]-initialCPU[1])/count*1e6
	return measured, nil
}

// sendPuts returns once every put is answered.
func (s *sender) sendPuts(ctx context.Context, share step, start time.Time) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	zipf := rand.NewZipf(random, 1.1, 1, keyCount-1)
	window, measuredStart := make(chan struct{}, share.Window), start.Add(share.WarmUp)
	var value []byte
	var pending sync.WaitGroup
	for count := 0; ctx.Err() == nil; count++ {
		window <- struct{}{}
		sendTime := time.Now()
		if sendTime.Sub(measuredStart) >= share.Duration {
			break
		}
		if share.Rate > 0 {
			sendTime = start.Add(time.Duration(count) * time.Second / time.Duration(share.Rate))
			time.Sleep(time.Until(sendTime))
		}
		key := "key/" + strconv.FormatUint(keyCount+zipf.Uint64(), 10)
		value = s.appendValue(value[:0], key, random.Uint32())
		pending.Add(1)
		s.putAsync(ctx, key, value, func(err error) {
			if now := time.Now(); now.After(measuredStart) {
				s.recordAnswer(key, now.Sub(sendTime), err)
			}
			<-window
			pending.Done()
		})
	}
	s.flush(ctx)
	pending.Wait()
}

func (s *sender) appendValue(buffer []byte, key string, offset uint32) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, key...), offset)
	return append(buffer, s.corpus[offset%uint32(len(s.corpus)-valueBytes):][:valueBytes-headerBytes]...)
}

func (s *sender) recordAnswer(key string, latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.errorCount++
		return
	}
	s.acknowledgedKeys[len(s.latencies)%readBackCount] = key
	s.latencies = append(s.latencies, latency)
}

func (s *sender) verifyKeys(ctx context.Context) error {
	for _, key := range s.acknowledgedKeys[:min(len(s.latencies), readBackCount)] {
		value, err := s.get(ctx, key)
		if err != nil {
			return fmt.Errorf("read back key %q: %w", key, err)
		}
		if len(value) != valueBytes || !bytes.Equal(value, s.appendValue(nil, key, binary.BigEndian.Uint32(value[keyBytes:]))) {
			return fmt.Errorf("key %q has the value %.40q of %d bytes, which was never written to it", key, value, len(value))
		}
	}
	return nil
}
