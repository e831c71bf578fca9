package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/units"
)

// The interval between lines doubles, so a short command prints nothing and a long one does not flood a log.
const (
	firstProgressInterval = 2 * time.Second
	maxProgressInterval   = 15 * time.Second
)

// progressReporter prints the current stage of a long operation. It is safe for concurrent use.
type progressReporter struct {
	cancel   context.CancelFunc
	printing sync.WaitGroup

	mutex                 sync.Mutex
	stage                 string
	doneBytes, totalBytes int64
}

// startProgress prints to output until stop is called.
func startProgress(output io.Writer) *progressReporter {
	ctx, cancel := context.WithCancel(context.Background())
	p, startTime := &progressReporter{cancel: cancel, stage: "starting"}, time.Now()
	p.printing.Go(func() {
		for interval := firstProgressInterval; ; interval = min(2*interval, maxProgressInterval) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
				fmt.Fprintf(output, "[%v] %s\n", time.Since(startTime).Round(time.Second), p.formatStage())
			}
		}
	})
	return p
}

func (p *progressReporter) stop() {
	p.cancel()
	p.printing.Wait()
}

func (p *progressReporter) setStage(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stage, p.doneBytes, p.totalBytes = fmt.Sprintf(format, arguments...), 0, 0
}

// setBytes updates the current stage. totalBytes may be an estimate, or 0 if it is unknown.
func (p *progressReporter) setBytes(doneBytes, totalBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneBytes, p.totalBytes = doneBytes, totalBytes
}

func (p *progressReporter) formatStage() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.doneBytes == 0:
		return p.stage
	case p.doneBytes > p.totalBytes:
		return fmt.Sprintf("%s: %s", p.stage, units.FormatBytes(float64(p.doneBytes)))
	default:
		return fmt.Sprintf("%s: %d%% of %s", p.stage, 100*p.doneBytes/p.totalBytes, units.FormatBytes(float64(p.totalBytes)))
	}
}

// trackFile starts a stage that advances as the returned reader reads file.
func (p *progressReporter) trackFile(action string, file *os.File) io.Reader {
	p.setStage("%s %s", action, file.Name())
	if info, err := file.Stat(); err == nil {
		p.setBytes(0, info.Size())
	}
	return io.TeeReader(file, p)
}

// Write counts content as done.
func (p *progressReporter) Write(content []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneBytes += int64(len(content))
	return len(content), nil
}
