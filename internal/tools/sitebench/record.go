package sitebench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
)

const (
	recordVersion = 1
	recordSuffix  = ".record.gz"
)

// hostRecord is what one host saw of one phase, stored as compressed JSON. Times are
// offsets from the end of the warm-up on the first host's clock, except within a Trace.
type hostRecord struct {
	Version     int           `json:"version"`
	Seed        uint64        `json:"seed"`
	PhaseNumber int           `json:"phase_number"`
	Phase       Phase         `json:"phase"`
	WarmUp      time.Duration `json:"warm_up_ns"`
	Host        string        `json:"host"`
	Site        string        `json:"site"`
	HostCount   int           `json:"host_count"`
	Divisor     int           `json:"divisor"`
	Throughput  Throughput    `json:"plain_tcp"`
	HostUsage
	Generators []generatorRecord `json:"generators"`
	Nodes      []*nodeRecord     `json:"nodes"`
	Faults     []FaultEvent      `json:"faults"`
	Trucks     truckFleetRecord  `json:"trucks,omitzero"`
	// EchoMicros holds, by voter host, the round trip of the probe of each probeInterval, or 0.
	EchoMicros map[string][]int64 `json:"echo_us"`
	// WriteEchoes is zero on a host without clients.
	WriteEchoes bench.Histogram `json:"write_echoes,omitzero"`
}

type generatorRecord struct {
	Result bench.Result `json:"result"`
	Trace  *bench.Trace `json:"trace"`
	Acks   indexSeries  `json:"acks"`
}

// indexSeries samples a log index over time.
type indexSeries struct {
	Millis  []int64  `json:"ms"`
	Indexes []uint64 `json:"indexes"`
}

func (s *indexSeries) appendSample(offset time.Duration, logIndex uint64) {
	s.Millis, s.Indexes = append(s.Millis, offset.Milliseconds()), append(s.Indexes, logIndex)
}

func (s *indexSeries) getOffset(position int) time.Duration {
	return time.Duration(s.Millis[position]) * time.Millisecond
}

type nodeRecord struct {
	Name         string          `json:"name"`
	Key          string          `json:"key"`
	Role         membership.Role `json:"role"`
	IsRelayOnly  bool            `json:"relay_only"`
	IsFeedServer bool            `json:"feed_server"`
	// IsLeader and FirstTerm are those of the first sample.
	IsLeader  bool             `json:"is_leader"`
	FirstTerm uint64           `json:"first_term"`
	LastTerm  uint64           `json:"last_term"`
	Applied   indexSeries      `json:"applied"`
	Upstreams []upstreamChange `json:"upstreams"`
	// Outages lists when the plan had the node disconnected, down or without its data.
	Outages        []bench.Interval `json:"outages"`
	AddressChanges []addressChange  `json:"address_changes"`

	CPUSeconds        float64 `json:"cpu_seconds"`
	SentBytes         float64 `json:"sent_bytes"`
	PeakResidentBytes float64 `json:"peak_resident_bytes"`
	// Stages is empty except on a voter.
	Stages map[string]bench.Histogram `json:"stages,omitempty"`
	// LinkUtilization is the share of the phase in which the emulated link to the node was busy.
	LinkUtilization float64 `json:"link_utilization"`
	// Problems lists crashes, and faults that could not be carried out.
	Problems []string `json:"problems"`
}

type upstreamChange struct {
	At  time.Duration `json:"at_ns"`
	Key string        `json:"key"`
}

type addressChange struct {
	IsSilent bool `json:"is_silent"`
	// ResumeDelay is the time until the node's log index moved again.
	ResumeDelay time.Duration `json:"resume_delay_ns"`
}

// FaultEvent is one occurrence of a Fault. It ends when its nodes have caught up, or with the phase.
type FaultEvent struct {
	bench.Interval
	Kind   string `json:"kind"`
	Target string `json:"target"`
}

func (r *hostRecord) save(directory string) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.%s.%s%s", r.Seed, r.Phase.Name, r.Host, recordSuffix)), content.Bytes(), 0o644)
}

func loadRecord(path string) (*hostRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record hostRecord
	content, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(content).Decode(&record)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("%s has the format version %d, expected %d", path, record.Version, recordVersion)
	}
	if !record.isWellFormed() {
		return nil, fmt.Errorf("%s has a duration out of range or an incomplete series", path)
	}
	return &record, nil
}

// isWellFormed checks what a merge would otherwise index or allocate by.
func (r *hostRecord) isWellFormed() bool {
	hasBadGenerator := slices.ContainsFunc(r.Generators, func(g generatorRecord) bool {
		return g.Trace == nil || slices.Contains(g.Trace.WriteLatencies, bench.Histogram{}) || len(g.Acks.Millis) != len(g.Acks.Indexes)
	})
	hasBadNode := slices.ContainsFunc(r.Nodes, func(n *nodeRecord) bool { return n == nil || len(n.Applied.Millis) != len(n.Applied.Indexes) })
	hasBadNode = hasBadNode || slices.Contains(r.Trucks.Trucks, nil)
	return !hasBadGenerator && !hasBadNode && r.WarmUp >= 0 && r.Phase.Duration.Duration <= maxPhaseDuration
}
