package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	prefixCount  = 4
	maxTime      = int64(math.MaxInt64)
	unboundedEnd = "\x00"
)

func formatPrefix(prefix int) string { return fmt.Sprintf("t/%d/", prefix) }

// ValueID identifies a value. Each put or append has its own. The low 2 bits select the size, and 0 is the empty value.
type ValueID uint32

const corruptValueID = ValueID(math.MaxUint32)

// The size classes of a ValueID.
const (
	sizeSmall = iota
	sizeKilobyte
	sizeCompressible
	sizeLarge
)

var (
	valueSizes  = [4]int{24, 1024, 3000, 70_000}
	paddingPool = func() []byte {
		pool := make([]byte, 2<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
		return pool
	}()
	compressiblePool = bytes.Repeat([]byte("route north loop "), 1<<16)
	lastValueNumber  atomic.Uint32
)

func allocateValue(sizeClass int) ValueID {
	return ValueID(lastValueNumber.Add(1)<<2 | uint32(sizeClass))
}

// getValueSize makes one large value in 64 almost as large as a request.
func getValueSize(id ValueID) int {
	if id == corruptValueID { // the cursors and the member keys of a consumer group
		return valueSizes[sizeSmall]
	}
	if id&255 == sizeLarge {
		return 1_300_000
	}
	return valueSizes[id&3]
}

func getPadding(id ValueID) []byte {
	pool := paddingPool
	if id&3 == sizeCompressible {
		pool = compressiblePool
	}
	return pool[int(id)*7919%(1<<19):][:getValueSize(id)-4]
}

// encodeValue preserves the order of IDs.
func encodeValue(id ValueID) []byte {
	if id == 0 {
		return nil
	}
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, getValueSize(id)), uint32(id)), getPadding(id)...)
}

func decodeValue(value []byte) ValueID {
	if len(value) == 0 {
		return 0
	}
	if len(value) >= 4 {
		if id := ValueID(binary.BigEndian.Uint32(value)); bytes.Equal(value[4:], getPadding(id)) {
			return id
		}
	}
	return corruptValueID
}

// KeyValue is one version of a key.
type KeyValue struct {
	Key                            string
	Value                          ValueID
	CreateIndex, ModIndex, Version uint64
	Lease                          int64
}

// Range is the key Start if End is empty, and otherwise [Start, End). The End unboundedEnd has no bound.
type Range struct{ Start, End string }

func newPrefixRange(prefix string) Range {
	if prefix == "" {
		return Range{"\x00", unboundedEnd}
	}
	return Range{prefix, prefix[:len(prefix)-1] + string(prefix[len(prefix)-1]+1)}
}

func (r Range) containsKey(key string) bool {
	if r.End == "" {
		return key == r.Start
	}
	return key >= r.Start && (r.End == unboundedEnd || key < r.End)
}

// Field is the subject of a compare or a sort.
type Field uint8

const (
	fieldKey Field = iota
	fieldVersion
	fieldCreateIndex
	fieldModIndex
	fieldValue
	fieldLease
)

// Compare is a condition. Relation is "=", "!=", "<" or ">". For fieldValue, Operand is a ValueID.
type Compare struct {
	Range
	Field    Field
	Relation string
	Operand  int64
}

// Kind is the kind of an operation or an event.
type Kind uint8

const (
	kindRange Kind = iota
	kindPut
	kindDelete
	kindAppend
	kindTxn
	// kindMember is an event only. Its Key is the name of the member that changed.
	kindMember
)

func (k Kind) String() string {
	return [...]string{"range", "put", "delete", "append", "txn", "member"}[k]
}

func (k Kind) changesKey() bool { return k == kindPut || k == kindDelete }

// RangeOptions holds the options of a range operation.
type RangeOptions struct {
	Limit, AtIndex, MinModIndex, MaxCreateIndex uint64
	IsKeysOnly, IsCountOnly, IsDescending       bool
	SortField                                   Field
}

// Op is one operation of a transaction.
type Op struct {
	Kind Kind
	Range
	Value                               ValueID
	HasPrevious, KeepsValue, KeepsLease bool
	Lease                               int64
	Options                             *RangeOptions
	Txn                                 *Txn
}

// Txn is the form in which every read and write of keys is recorded.
type Txn struct {
	If         []Compare
	Then, Else []Op
}

// visitOps visits the operations of every branch.
func (t *Txn) visitOps(visit func(*Op)) {
	for _, branch := range [][]Op{t.Then, t.Else} {
		for index := range branch {
			if op := &branch[index]; op.Kind == kindTxn {
				op.Txn.visitOps(visit)
			} else {
				visit(op)
			}
		}
	}
}

func (t *Txn) hasWrite() (hasWrite bool) {
	t.visitOps(func(op *Op) { hasWrite = hasWrite || op.Kind != kindRange })
	return hasWrite
}

// OpResult is the result of one operation.
type OpResult struct {
	KeyValues []KeyValue
	Count     uint64
	HasMore   bool
	// OmitsCount marks the result of a method that returns neither Count nor HasMore.
	OmitsCount bool
	Txn        *TxnResult
}

// TxnResult is the result of a transaction.
type TxnResult struct {
	Succeeded bool
	Results   []OpResult
}

// Outcome is what the client was told.
type Outcome uint8

const (
	outcomeUnknown Outcome = iota
	outcomeSuccess
	outcomeNotApplied
)

func (o Outcome) String() string { return [...]string{"unknown", "success", "not_applied"}[o] }

// The causes of errors that the checker interprets.
const (
	causeCompacted = "compacted"
	// ErrUnavailable with an OldestIndex, which may end a started watch only with node_only
	causeNodeLacks     = "node_lacks_range"
	causeFutureIndex   = "future_index"
	causeLeaseNotFound = "lease_not_found"
	causeDenied        = "permission_denied"
	causeNotHeld       = "not_held"
	causeConflict      = "request_id_conflict"
	causeExpired       = "request_id_expired"
	causeInvalid       = "invalid_argument"
	causeCompareFailed = "compare_failed"
)

// Call is one invocation of a client method. Complete is maxTime if it never returned.
type Call struct {
	Source           uint16
	Outcome          Outcome
	Invoke, Complete int64
	// Index is the reported log index, or 0 if there is none. With causeCompacted it is the reported oldest index.
	Index        uint64
	Cause, Error string
	Result       *TxnResult
	// IsPastDeadline means that the deadline of a request had passed when it returned.
	IsPastDeadline bool
}

// Consistency is what a read requested.
type Consistency uint8

const (
	consistencyLinearizable Consistency = iota
	consistencyLocal
	consistencyMaxStaleness
)

func (c Consistency) String() string { return [...]string{"linearizable", "local", "max_staleness"}[c] }

// Request is a transaction and its calls. Only one with a RequestID has several.
type Request struct {
	Txn Txn
	// Method selects the client method: "txn", "get key", "list", "count", "stream", "async" or "simple".
	Method       string
	RequestID    string
	Consistency  Consistency
	MinIndex     uint64
	MaxStaleness time.Duration
	Calls        []Call
}

// Source is one client.
type Source struct {
	Name string
	API  string // "go", "etcd" or "cli"
	Node string // the only node that serves its reads, or empty
	Host string // the host through which it reaches the cluster, or empty if there are several
	// ReadMember and WriteMember name the members whose grants limit it.
	ReadMember, WriteMember string
}

// Event is one change as a watch delivered it.
type Event struct {
	Kind Kind
	KeyValue
	Previous *KeyValue
	// IsPreviousUnavailable is the mark of the Go client and the CLI. The etcd API has none.
	IsPreviousUnavailable bool
	// Only the Go client sets the fields below. IsVoting describes a member after its change.
	Writer             string
	IsQueued, IsVoting bool
}

// WatchBatch is one response of a watch.
type WatchBatch struct {
	Time         int64
	Events       []Event
	ThroughIndex uint64
}

// Watch is one watch or log read. Call describes its start and its end.
type Watch struct {
	Call
	Range
	FromIndex, ThroughIndex                           uint64
	HasAppended, HasPrevious, OmitsPuts, OmitsDeletes bool
	HasMemberChanges                                  bool
	// IsLogRead marks `peerlog log read`, which starts at the oldest index if FromIndex is 0.
	IsLogRead bool
	// ErrorOutput is the standard error of a command.
	ErrorOutput string
	Batches     []WatchBatch
}

// LeaseRead is a GetLease or LeaseTimeToLive.
type LeaseRead struct {
	Call
	IsLocal   bool
	Keys      []string
	Remaining time.Duration
}

// Lease is one granted lease.
type Lease struct {
	ID                    int64
	TTL                   time.Duration
	Grant                 Call
	Renewals, Revocations []Call
	Reads                 []LeaseRead
	// IsManaged marks a lease that a client library renews, so its renewals are not recorded.
	IsManaged bool
	// ValidUntil is the last time at which Lease.Err returned nil.
	ValidUntil int64
}

// LeaseList is a linearizable ListLeases.
type LeaseList struct {
	Call
	IDs []int64
}

// LockAttempt is one Lock or Campaign. Its key is Name/LEASE.
type LockAttempt struct {
	Call
	Name, Key, Method string
	Lease             int64
	Token             uint64 // 0 if the method returns none
	// ValidUntil is the last time at which Lock.Err returned nil.
	ValidUntil int64
	Unlocks    []Call
	// IsShared means that another goroutine used the same lease and name.
	IsShared bool
}

// HolderRead is a result of the Election service's Leader method. KeyValue.Key is empty if there is no leader.
type HolderRead struct {
	Call
	Name     string
	KeyValue KeyValue
}

// MemberList is the result of ListMembers or ChangeMembers.
type MemberList struct {
	Call
	IsLocal bool
	Version uint64
	Names   []string
	Digest  string
	// Added and Removed name the probe member of a change.
	Added, Removed string
}

// StatusSample is one answer of /status.
type StatusSample struct {
	Node             string
	Invoke, Complete int64
	Status           Status
}

// StateHash is the result of GetStateHash.
type StateHash struct {
	Node, Prefix    string
	Index, KeyCount uint64
	Hash            [16]byte
}

// NodeWait is a successful `peerlog wait NODE`.
type NodeWait struct {
	Node             string
	Invoke, Complete int64
}

// Replay is a named request repeated on a restored cluster.
type Replay struct {
	Request int // index in History.Requests
	Call    Call
}

// Backup is a successful `peerlog backup`, and the content of a cluster restored from it.
type Backup struct {
	Call
	Path, Node string
	IsLocal    bool
	// NodeConfig is set if Path is a copy of a killed follower's data directory. Index is then the last index that it
	// reported.
	NodeConfig    string
	IsRestored    bool
	RestoredIndex uint64
	KeyValues     []KeyValue
	LeaseIDs      []int64
	MemberNames   []string
	Replays       []Replay
}

// Revocation is an interval in which Member certainly had no grant for Prefix.
type Revocation struct {
	Member     string
	Prefix     int
	Start, End int64
}

// Partition is an interval in which Hosts, with no majority of the voters, were cut off from all other hosts.
type Partition struct {
	Hosts      []string
	Start, End int64
}

// Violation is one broken promise.
type Violation struct{ Kind, Detail string }

// History is everything that the clients sent and received. Times are nanoseconds on the harness's monotonic clock.
type History struct {
	Sources      []Source
	Requests     []*Request
	Watches      []*Watch
	Leases       []*Lease
	LeaseLists   []LeaseList
	LockAttempts []*LockAttempt
	HolderReads  []HolderRead
	MemberLists  []MemberList
	// Compactions holds etcd Compact calls. Index is the requested index.
	Compactions    []Call
	StatusSamples  []StatusSample
	StateHashes    []StateHash
	NodeWaits      []NodeWait
	Backups        []*Backup
	Revocations    []Revocation
	Partitions     []Partition
	WindowResets   []WindowReset
	RetentionBytes int

	QueuedWrites     []QueuedWrite
	OutboxLosses     []OutboxLoss
	OutboxFlushes    []OutboxFlush
	OutboxRejections []OutboxRejection
	Consumers        []*Consumer
	DelayedJobs      []DelayedJob
	// Ledger is set by the feature "recover".
	Ledger       *Ledger
	ClaimReports []ClaimReport

	// IsSerial means that no two faults overlapped.
	IsSerial bool
	// Violations holds what the run itself observed, such as crashes and stalls.
	Violations []Violation
	Counts     map[string]int
	Samples    map[string][]float64
}

func (h *History) saveToFile(path string) {
	file := mustGet(os.Create(path))
	defer file.Close()
	writer := bufio.NewWriter(file)
	mustSucceed(gob.NewEncoder(writer).Encode(h))
	mustSucceed(writer.Flush())
}

func decodeHistory(reader io.Reader) *History {
	history := new(History)
	mustSucceed(gob.NewDecoder(reader).Decode(history))
	return history
}

func loadHistory(path string) *History {
	file := mustGet(os.Open(path))
	defer file.Close()
	return decodeHistory(bufio.NewReader(file))
}

var startTime = time.Now()

func getTime() int64                      { return int64(time.Since(startTime)) }
func toSeconds(nanoseconds int64) float64 { return float64(nanoseconds) / 1e9 }

// Recorder appends to a History from many goroutines.
type Recorder struct {
	mutex   sync.Mutex
	history History
	events  *os.File

	pendingWriteCount atomic.Int64
	lastAckTime       atomic.Int64
	lastAckIndex      atomic.Uint64
}

func newRecorder(eventsPath string) *Recorder {
	return &Recorder{history: History{Counts: map[string]int{}, Samples: map[string][]float64{}},
		events: mustGet(os.Create(eventsPath))}
}

func (r *Recorder) updateHistory(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

func (r *Recorder) logEvent(format string, arguments ...any) {
	fmt.Fprintf(r.events, "%s t=%.3f %s\n", time.Now().Format("15:04:05.000"), toSeconds(getTime()),
		fmt.Sprintf(format, arguments...))
}

func (r *Recorder) addViolation(kind, format string, arguments ...any) {
	detail := fmt.Sprintf("t=%.3f ", toSeconds(getTime())) + fmt.Sprintf(format, arguments...)
	r.logEvent("VIOLATION %s: %s", kind, detail)
	r.updateHistory(func(h *History) { h.Violations = append(h.Violations, Violation{kind, detail}) })
}

func (r *Recorder) addCount(name string) { r.updateHistory(func(h *History) { h.Counts[name]++ }) }

func (r *Recorder) addSample(name string, value float64) {
	r.updateHistory(func(h *History) { h.Samples[name] = append(h.Samples[name], value) })
}

// addError counts an error by its text, without keys and numbers.
func (r *Recorder) addError(operation string, err error) {
	words := strings.Fields(err.Error())
	for index, word := range words {
		if strings.ContainsAny(word, "0123456789") {
			words[index] = "N"
		}
	}
	r.addCount("error " + operation + ": " + strings.Join(words[:min(len(words), 16)], " "))
}

func (r *Recorder) addSource(source Source) (id uint16) {
	r.updateHistory(func(h *History) { id, h.Sources = uint16(len(h.Sources)), append(h.Sources, source) })
	return id
}

// startCall records a call of request as unknown, and returns the function that records its answer.
func (r *Recorder) startCall(request *Request, source uint16) (finish func(Call) Call) {
	started, position, isWrite := Call{Source: source, Invoke: getTime(), Complete: maxTime}, 0, request.Txn.hasWrite()
	r.updateHistory(func(h *History) {
		if position, request.Calls = len(request.Calls), append(request.Calls, started); position == 0 {
			h.Requests = append(h.Requests, request)
		}
	})
	r.pendingWriteCount.Add(int64(toCount(isWrite)))
	return func(call Call) Call {
		call.Source, call.Invoke, call.Complete = source, started.Invoke, getTime()
		r.updateHistory(func(*History) {
			request.Calls[position] = call
			if isWrite && call.Outcome == outcomeSuccess && call.Index > r.lastAckIndex.Load() {
				r.lastAckIndex.Store(call.Index)
				r.lastAckTime.Store(call.Complete)
			}
		})
		r.pendingWriteCount.Add(-int64(toCount(isWrite)))
		return call
	}
}
