package main

import (
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A run works on one /16, in cells of 128 addresses. The first cells are the market, where
// blocks are sold. The next keep their holder and are edited. The last are edited in bulk.
var (
	base    uint64 = 100<<24 | 64<<16
	handles        = "H" // a holder's handle is this and its number
)

const (
	cellSize    = 128
	cells       = 512
	marketCells = 128
	bulkFrom    = 384
	holders     = 16
	busyHolders = 6 // these change their keys and personal data
	pool        = 0
	stranger    = -1
)

// sent is a change, as it was signed.
type sent struct {
	N     int
	Kind  string
	Entry []byte
}

// A call is what reads and submissions share. Times are Unix nanoseconds.
type Call struct {
	Session    string
	Raw        bool // one replica's own reply, without the client library
	Replica    string
	Process    int64 // counts that server's starts
	Start, End int64
	Min, At    checkpoint.Number
	Root       []byte
	Why        string
}

type submit struct {
	Call
	Change                 int
	Again, Bulk, Enquiry   bool
	Outcome                string
	Retry, Final, SetAside bool
	Stalled                bool
	NoReply                bool
	Index                  uint64
	Proof                  []byte
}

type read struct {
	Call
	Kind      string // cell, market, holdings, holder, history, rdap, whois, entry, document, feed, filter
	Query     string
	Cell, Of  int
	Failed    bool
	Code      int
	Fenced    bool
	Dated     int64 // Unix seconds
	StateRoot []byte
	Proof     []byte // kept if it is still to be verified
	Saw       view
	// For WHOIS.
	Flag    string // -L, -l, -x or none
	Wording byte   // as its proof says
	Earlier bool   // the server may have run an earlier release
	// For history, entries and documents.
	Before, Next uint64
	Items        []item
	Index        uint64
	Hash         hash
}

type item struct {
	Index    uint64
	Leaf     hash
	Standing string
}

// A view is an answer in the model's terms.
type view struct {
	Spans    []span
	Mark     string
	Contacts []sig.PublicKey
	Routes   []string // each "PREFIX ORIGIN MAX-LENGTH", sorted
	Partial  bool
}

// A span is the first cell, the last cell and the holder.
type span [3]int

// A note is a signed checkpoint that a client or a replica presented.
type note struct {
	From string
	Seen int64
	Text string
}

// What a window of time leaves of the promises, beyond the safety that always holds.
const (
	readsGoOn    = "reads"     // every lookup through the library succeeds
	writesGoOn   = "writes"    // and some new change is saved
	quickWrites  = "quick"     // and the p99 of edits is under 2 s
	noWrites     = "no-writes" // reads go on, and nothing new is saved or shown
	onlyRefusals = "no-quorum" // and new changes are refused in time
	fenced       = "fenced"    // no-writes, and answers carry the warning
	drains       = "drains"    // the replica of that name, told to stop, answers the changes that it had
	resumes      = "resumes"   // some new change is saved
	current      = "current"   // reads go on, and no server answers from a checkpoint that was replaced 10 s before
	paused       = "paused"    // no new transfer is saved, but for orders
)

type window struct {
	Start, End   int64
	Allows, Name string
	NoReads      bool // no server may be there to read from
}

type logCopy struct {
	Name      string
	Root      hash
	Error     string
	Documents map[documentKey]bool
}

type documentKey struct {
	Index uint64
	Hash  hash
}

type kept struct {
	Witness string
	checkpoint.Tree
}

// A finding is a violation that was plain as it happened.
type finding struct{ Promise, Kind, Text string }

type record struct {
	mu                sync.Mutex
	Holders           []entry.HolderID
	Sent              []*sent
	Submits           []*submit
	Reads             []*read
	Notes             []*note
	Windows           []window
	Findings          []finding
	Frozen            map[string][][2]int64
	Padder            entry.HolderID // see pad
	Padding           []uint64
	Faults            map[string]int
	Stands            []*stand
	Polls             []*poll
	Holds             []*hold
	Setter            entry.HolderID // see sets.go
	SetCalls          []*setCall
	Events            []*event
	WatchedTo         uint64
	Jobs              []*job // see staff.go
	PassedOn, Exports []string
	Told              map[uint64][]string
	Outsiders         []entry.HolderID // see clerks.go
	Errands           []*errand
	Thefts            []*theft
	Atoms             []*atomPage
	Excerpts          []*excerpt
	FirstWatches      []*firstWatch
	Handshakes        []*handshake
	Sittings          []*sitting
	BaseChecks        []*baseCheck
	Meetings          []*minutes
	Attached          *attachment // see attach.go

	// How things stood at the end.
	Chain      string
	At         checkpoint.Number
	Before     prefix
	Log        [][]byte // from entry Before.Size on
	Copies     []logCopy
	Kept       []kept
	Quarantine map[uint64]map[uint64][]number.Range // by the recovery's epoch
	Verified   int
}

func (r *record) entry(index uint64) []byte { return r.Log[index-r.Before.Size] }

func (r *record) writeTo(path string) {
	file, err := os.Create(path)
	must(err)
	must(gob.NewEncoder(file).Encode(r))
	must(file.Close())
}

func add[T any](r *record, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

func (r *record) found(promise, kind, format string, args ...any) {
	f := finding{promise, kind, fmt.Sprintf(format, args...)}
	say("FOUND %s %s: %.1500s", promise, kind, f.Text)
	add(r, &r.Findings, f)
}

func numbers(first, last int) number.Range {
	return number.Range{Family: number.IPv4, First: number.From64(base + uint64(first*cellSize)), Last: number.From64(base + uint64((last+1)*cellSize-1))}
}

func cellsOf(r number.Range) (first, last int) {
	return int(int64(r.First.Lo-base) / cellSize), int(int64(r.Last.Lo-base) / cellSize)
}

func (r *record) holder(id entry.HolderID) int {
	for i, h := range r.Holders {
		if h == id {
			return i
		}
	}
	return stranger
}

func (r *record) see(a *state.Answer) view {
	v := view{Partial: a.Next != nil}
	holdings := a.Holdings
	if a.Holding != nil {
		holdings = append(holdings, *a.Holding)
	}
	for _, h := range holdings {
		first, last := cellsOf(h.Range)
		v.Spans = append(v.Spans, span{first, last, r.holder(h.Holder)})
	}
	for _, one := range slices.Backward(a.Records) {
		if one.Name.Kind != entry.KindHolding {
			v.Mark = one.Fields["mark"]
			continue
		}
		for name, value := range one.Fields {
			if value != "" {
				v.Routes = append(v.Routes, routeOf(one.Name.Range, name, value))
			}
		}
	}
	slices.Sort(v.Routes)
	if a.Query.Kind == state.QueryHolder && a.Holder != nil {
		v.Mark = a.Holder.Fields["mark"]
		for _, c := range a.Holder.Contacts {
			v.Contacts = append(v.Contacts, c.Key)
		}
	}
	return v
}

func (w *submit) String() string {
	return fmt.Sprintf("change %d, sent by %s %s at %s and %s after %.2f s (%s)", w.Change, w.Session, w.Replica, clock(w.Start), w.Outcome, float64(w.End-w.Start)/1e9, w.Why)
}

func (r *read) String() string {
	return fmt.Sprintf("%s %q, asked by %s of %s at %s for %.2f s, checkpoint %s", r.Kind, strings.TrimSpace(r.Flag+" "+r.Query), r.Session, r.Replica, clock(r.Start), float64(r.End-r.Start)/1e9, r.At)
}
