package node

import (
	"cmp"
	"math"
	"net/http"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// newMetricsHandler serves the metrics of the process, and those of the instance while there is one.
func (p *process) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(&p.limits)
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "peerlog_info", Help: "Always 1; the labels describe the node.",
		ConstLabels: prometheus.Labels{"role": p.config.Role.String(), "version": version.Get()},
	}).Set(1)
	registerFlag(registry, "ready", "1 if /readyz succeeds.", func() bool { return p.checkReady(feed.UnknownStaleness) == nil })
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "peerlog_storage_failures_total", Help: "Times that the storage failed or did not open.",
	}, func() float64 { return float64(p.storageFailureCount.Load()) })
	// These outlive the instance, because a full disk stops it.
	registerGauge(registry, "disk_free_bytes", "Available space on the node's fullest file system.", func() float64 {
		freeBytes, _ := p.getDiskSpace()
		return freeBytes
	})
	registerGauge(registry, "disk_size_bytes", "Size of the node's fullest file system.", func() float64 {
		_, sizeBytes := p.getDiskSpace()
		return sizeBytes
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gatherers := prometheus.Gatherers{registry}
		if running := p.instance.Load(); running != nil {
			gatherers = append(gatherers, running.registry)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

// getDiskSpace describes the file system with the lowest free share, among the data directory and its volumes.
func (p *process) getDiskSpace() (freeBytes, sizeBytes float64) {
	freeBytes, sizeBytes = math.NaN(), math.NaN()
	replicaPath := filepath.Join(p.config.DataDirectory, replicaName)
	for _, path := range []string{
		p.config.DataDirectory, replicaPath, filepath.Join(replicaPath, logName), filepath.Join(replicaPath, stateName),
	} {
		usage, err := disk.GetUsage(cmp.Or(p.options.FS, vfs.Default), path)
		if err != nil {
			continue
		}
		if free, size := float64(usage.AvailBytes), float64(usage.TotalBytes); math.IsNaN(sizeBytes) ||
			free/size < freeBytes/sizeBytes {
			freeBytes, sizeBytes = free, size
		}
	}
	return freeBytes, sizeBytes
}

// registerMetrics adds what no single package knows. No label names a peer, so
// the number of series does not grow with the fleet.
func (i *instance) registerMetrics() {
	registerGauge(i.registry, "log_index", "The applied log index.", func() float64 { return float64(i.store.Position().LogIndex) })
	registerGauge(i.registry, "duplicate_keys", "Peers whose key two running processes presented in the last minute.", func() (count float64) {
		peers, _ := i.transport.ListPeers(0)
		for _, peer := range peers {
			if peer.HasDuplicate {
				count++
			}
		}
		return count
	})
	if i.consensus != nil {
		registerFlag(i.registry, "raft_is_leader", "1 if this voter is the leader.", i.isLeader)
		registerFlag(i.registry, "raft_has_leader", "1 if this voter knows a leader.", i.hasLeader)
		registerGauge(i.registry, "raft_unreachable_voters", "Other voters that have no responsive connection to this one.",
			func() float64 { return float64(len(i.listUnreachableVoters())) })
		registerGauge(i.registry, "raft_failure_tolerance",
			"On the leader of several voters, how many more can fail before writes stop. Otherwise NaN.",
			func() float64 { return computeFailureTolerance(i.consensus.GetStatus()) })
	}
}

// computeFailureTolerance counts a voter only if it can acknowledge an entry now.
func computeFailureTolerance(status consensus.Status) float64 {
	voterCount, workingCount := 1, 1
	for _, peer := range status.Peers {
		if peer.IsLearner {
			continue
		}
		voterCount++
		if peer.IsActive && !peer.IsStalled {
			workingCount++
		}
	}
	if !status.IsLeader || voterCount == 1 {
		return math.NaN()
	}
	return float64(workingCount - (voterCount/2 + 1))
}

func registerGauge(registry *prometheus.Registry, name, help string, getValue func() float64) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "peerlog_" + name, Help: help}, getValue)
}

func registerFlag(registry *prometheus.Registry, name, help string, isSet func() bool) {
	registerGauge(registry, name, help, func() float64 {
		if isSet() {
			return 1
		}
		return 0
	})
}
