package promises

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A Record is everything that one or more loads saw.
type Record struct {
	Version int
	Epochs  []*trust.Record // after the founding
	Arenas  []number.Range
	Heads   map[HeadID]api.Head

	// What the client library returned to its callers.
	Reads  []Read
	Writes []Write

	// What honest replicas sent, before the library could filter it.
	Lookups     []Lookup
	Submissions []Submission
	Served      []Served
	// Followers are the URLs of those servers that are followers.
	Followers []string `json:",omitempty"`
	// Lies counts the replies of hostile replicas, which are not judged.
	Lies int

	// What the nodes held at the end.
	Log    [][]byte
	Copies []Copy
	Points []SeenCheckpoint
	Ends   []End `json:",omitempty"`

	// What was done to the registry.
	Faults     []Fault
	Outages    []Outage
	Calms      []Span // with no fault in force, so a new write must be saved
	Forged     []entry.ID
	Recoveries []Recovery
	// Seen are violations that only the one who drives the nodes can notice.
	Seen []Violation

	// Stalls, if set, says how the machine stalled between two times. It is printed with each missed
	// time limit, and decides nothing. It is not saved.
	Stalls func(from, to time.Time) string `json:"-"`
}

// stallsDuring is what follows the report of a time limit that was missed in s.
func (r *Record) stallsDuring(s Span) string {
	if r.Stalls == nil {
		return ""
	}
	return " [" + r.Stalls(time.Unix(0, s.Began), time.Unix(0, s.Ended)) + "]"
}

// A Span is a stretch of time, in Unix nanoseconds. Spans from different machines
// are compared only with Outages and Calms.
type Span struct{ Began, Ended int64 }

func (s Span) within(outer Span) bool { return outer.Began <= s.Began && s.Ended <= outer.Ended }

func clock(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000") }

// A HeadID names a head in Record.Heads.
type HeadID string

// AddHead stores a head once.
func (r *Record) AddHead(h api.Head) HeadID {
	sum := sha256.New()
	sum.Write(h.Checkpoint.Bytes())
	sum.Write(h.Seal)
	for _, hash := range h.SealProof {
		sum.Write(hash[:])
	}
	id := HeadID(hex.EncodeToString(sum.Sum(nil)[:12]))
	if r.Heads == nil {
		r.Heads = map[HeadID]api.Head{}
	}
	r.Heads[id] = h
	return id
}

// A Read is one lookup of numbers through the client library.
type Read struct {
	Span
	Client   string
	Query    number.Range
	Failure  string `json:",omitempty"`
	Head     HeadID
	Cosigned int64 // the time from which the answer's age was shown
	Proof    []byte
	Told     View
}

// A View is what an answer says of the numbers that were asked for.
type View struct {
	Held []Held `json:",omitempty"`
	// Fields are those of the assignment of exactly these numbers, if there is one.
	Fields map[string]string `json:",omitempty"`
}

// Held is a range and its holder.
type Held struct {
	Range  number.Range
	Holder entry.HolderID
}

// Query is how a load asks for numbers. Ranges of up to state.MaxLimit fit one page.
func Query(r number.Range) state.Query {
	return state.Query{Kind: state.QueryNumbers, Range: r, Limit: state.MaxLimit}
}

// ViewOf reduces an answer to what is judged.
func ViewOf(a *state.Answer) (v View) {
	holdings := a.Holdings
	if a.Holding != nil {
		holdings = append([]state.Holding{*a.Holding}, holdings...)
	}
	for _, h := range holdings {
		v.Held = append(v.Held, Held{h.Range, h.Holder})
	}
	for _, record := range a.Records {
		if record.Name == (entry.Name{Kind: entry.KindAssignment, Range: a.Query.Range}) {
			v.Fields = record.Fields
		}
	}
	return v
}

// A Write is one change given to the client library, and how that ended.
type Write struct {
	Span
	Client string
	Entry  []byte
	Result api.Result
	// Checkpoint is the receipt's. Its head has no seal.
	Checkpoint HeadID `json:",omitempty"`
}

// A Lookup is a replica's own reply to a lookup.
type Lookup struct {
	Replica         string
	Query           number.Range
	Min, Checkpoint checkpoint.Number
	Proof           []byte
}

// A Submission is a change that was sent to a replica, and that replica's own
// reply. The outcome is unknown if none came.
type Submission struct {
	Span
	Replica    string
	Entry      []byte
	Result     api.Result
	Checkpoint checkpoint.Number
}

// Served is a head that a replica sent.
type Served struct {
	Replica string
	Head    HeadID
}

// A Copy is the log as one replica or mirror served it at the end.
type Copy struct {
	Node string
	// Tree is computed from the entries served.
	Tree checkpoint.Tree
	// Documents counts those read back intact.
	Documents int
	Failure   string `json:",omitempty"`
}

// A SeenCheckpoint is a checkpoint that a leader asked to have cosigned, or that an honest
// witness kept.
type SeenCheckpoint struct {
	Node  string
	Epoch uint64
	Tree  checkpoint.Tree
	// Passed says that a change was saved afterwards, so the final log cannot end before it.
	Passed bool `json:",omitempty"`
}

// An End is how far an honest witness had cosigned, once it had had time to
// reach a load's last checkpoint.
type End struct {
	Node          string
	Reached, Goal checkpoint.Number
}

// A Fault is one thing that was done to the nodes.
type Fault struct {
	Span
	Kind, Detail string
}

// An Outage is a time in which too few witnesses, mirrors or replicas could be reached.
type Outage struct {
	Span
	// Alone says that nothing else was wrong, so reads and quick refusals are owed.
	Alone bool
}

// A Recovery is one run of the recover command.
type Recovery struct {
	Span
	Complete bool
	Epoch    uint64
	// Quarantined lists entries by index.
	Quarantined []uint64
}
