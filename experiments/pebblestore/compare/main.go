//go:build linux

// Command compare measures one store engine on a real disk. It opens the
// directory, runs the phases named in its arguments and prints a line for each.
//
//	compare -engine index -directory /var/tmp/index load
//	compare -engine index -directory /var/tmp/index settle paced get scan cold-get zipf leader uniform
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/delvane/peerlog/experiments/pebblestore"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/store/engine"
	"github.com/delvane/peerlog/internal/storage/store/indexstore"
	"github.com/delvane/peerlog/internal/storage/wal"
)

var (
	engineName     = flag.String("engine", "index", "index or pebble")
	directory      = flag.String("directory", "", "data directory, kept between runs")
	keyCount       = flag.Uint64("keys", 15_000_000, "number of keys with 1 KiB values")
	isRandom       = flag.Bool("incompressible", false, "use random values instead of JSON")
	isLeaf         = flag.Bool("leaf", false, "use a leaf's retention, history and log cache")
	retentionBytes = flag.Int64("retention", 2<<30, "log retention in bytes, without -leaf")
	duration       = flag.Duration("duration", 20*time.Second, "length of each write phase; read phases take a tenth")
	pacedRate      = flag.Int("rate", 30_000, "writes per second in the paced phase")
	profilePath    = flag.String("cpuprofile", "", "file for a CPU profile")
)

type replica struct {
	*store.Store
	log *wal.Log
}

func openReplica(path string) (r replica, err error) {
	engines := map[string]engine.OpenFunc{"index": indexstore.Open, "pebble": pebblestore.Open}
	options := store.Options{Directory: filepath.Join(path, "state"), RetentionBytes: *retentionBytes, OpenEngine: engines[*engineName]}
	if options.OpenEngine == nil || *directory == "" {
		return r, errors.New("-directory is required, and -engine must be index or pebble")
	}
	if *isLeaf {
		options.RetentionBytes, options.HistoryChanges = store.LeafRetentionBytes, store.LeafHistoryChanges
	}
	if r.log, err = wal.Open(wal.Options{Directory: filepath.Join(path, "log"), Sparse: *isLeaf}); err == nil {
		options.Log = r.log
		r.Store, err = store.Open(options)
	}
	return r, err
}

func (r replica) close() error { return errors.Join(r.Close(), r.log.Close()) }

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	w := newWorkload()
	phases := w.getPhases()
	for _, name := range append([]string{"open"}, flag.Args()...) {
		if phases[name] == nil {
			return fmt.Errorf("unknown phase %q", name)
		}
		start, startCPU, startWritten := time.Now(), getCPUTime(), readCounter("io", "write_bytes")
		count, details, err := phases[name]()
		if err != nil {
			return fmt.Errorf("phase %s: %w", name, err)
		}
		elapsed, operations := time.Since(start).Seconds(), float64(count)
		loadAverage, _ := os.ReadFile("/proc/loadavg")
		fmt.Printf("%-6s %-9s %6.2f s %8.0f op/s  cpu %6.2f µs/op  written %5.0f B/op  rss %4d MB (peak %4d)  disk %5d MB  load %.4s  %s\n",
			*engineName, name, elapsed, operations/elapsed, float64((getCPUTime()-startCPU).Microseconds())/operations,
			float64(readCounter("io", "write_bytes")-startWritten)/operations, readCounter("status", "VmRSS")*1024/1e6,
			readCounter("status", "VmHWM")*1024/1e6, getDiskBytes()/1e6, loadAverage, details)
	}
	return w.close()
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for an invalid argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readCounter returns a field of a file in /proc/self, or 0 if it is missing.
func readCounter(file, field string) (value int64) {
	content, _ := os.ReadFile("/proc/self/" + file)
	if match := regexp.MustCompile(`(?m)^` + field + `:\s+(\d+)`).FindSubmatch(content); match != nil {
		value, _ = strconv.ParseInt(string(match[1]), 10, 64)
	}
	return value
}

// visitFiles skips files that the store removes meanwhile.
func visitFiles(visit func(*os.File, os.FileInfo)) {
	_ = filepath.Walk(*directory, func(path string, info os.FileInfo, err error) error {
		if file, openErr := os.Open(path); openErr == nil {
			if err == nil && !info.IsDir() {
				visit(file, info)
			}
			_ = file.Close()
		}
		return nil
	})
}

func getDiskBytes() (total int64) {
	visitFiles(func(_ *os.File, info os.FileInfo) { total += info.Size() })
	return total
}

func evictPageCache() {
	visitFiles(func(file *os.File, _ os.FileInfo) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
}
