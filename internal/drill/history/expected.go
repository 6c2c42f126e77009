package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Version 1 is that of release 0.7.0 and before, whose histories are all of the old kind.
const expectedVersion = 2

// Expected is what was planted in a history, and so what a recovery must find.
type Expected struct {
	Version int `json:"version"`
	Options
	Census Census          `json:"census"`
	Head   checkpoint.Tree `json:"head"`
	// NeedsCut says that a recovery must refuse, and mark Head as the cut that keeps every saved update.
	NeedsCut bool `json:"needs_cut,omitempty"`

	// Verdicts is the quarantine once Ruling is made. Without the ruling, those
	// in Ruled stand, and those in Review must be listed for review.
	Verdicts verdict.List `json:"verdicts"`
	Ruling   rules.Ruling `json:"ruling"`
	Ruled    []uint64     `json:"ruled,omitempty"`
	Review   []uint64     `json:"review,omitempty"`
	// Unwitnessed are the changes that only the copies hold.
	Unwitnessed []entry.ID `json:"unwitnessed"`
	// Mirrored are those of them that the mirrors hold too.
	Mirrored []entry.ID `json:"unwitnessed_at_mirrors,omitempty"`
	// Holdings are the rightful holders of the numbers that the plot disputes.
	Holdings []Holding `json:"holdings"`
	Probe    Probe     `json:"probe"`

	Sources []Source `json:"sources"`
	// Altered are the entries whose documents are wrong in at least one copy.
	Altered []uint64 `json:"altered_documents"`
	// Down and Liars are witnesses, by number.
	Down  []int `json:"witnesses_down"`
	Liars []int `json:"witnesses_lying,omitempty"`
	// LyingMirror is the one whose key the liars have.
	LyingMirror int `json:"mirror_lying,omitempty"`
}

// A Holding is some numbers and their rightful holder.
type Holding struct {
	Range  number.Range   `json:"range"`
	Holder entry.HolderID `json:"holder"`
	Handle string         `json:"handle"`
}

// A Probe is what to ask of the recovered registry first.
type Probe struct {
	// Holder is the victim, whose key is VictimKey.
	Holder entry.HolderID `json:"holder"`
	// Stolen is one of the stolen blocks, and Record an assignment to edit.
	Stolen number.Range `json:"stolen"`
	Record number.Range `json:"record"`
}

// A Source is one copy of the log.
type Source struct {
	Name string `json:"name"`
	// Agreed is how many of its first entries are the head's.
	Agreed uint64 `json:"agreed"`
	// Damaged says that it was broken rather than rewritten. Agreed is then not
	// stated, and it may hold anything.
	Damaged bool `json:"damaged,omitempty"`
	// Altered are entries that it holds altered, under hashes that are still true.
	Altered []uint64 `json:"altered_entries,omitempty"`
}

// IsMirror reports whether a mirror serves the copy.
func (s Source) IsMirror() bool { return strings.HasPrefix(s.Name, "mirror") }

func newExpected(w *world) *Expected {
	p := w.plot
	e := &Expected{Version: expectedVersion, Options: w.Options, Ruling: p.ruling, Review: p.review, Holdings: p.holders, Probe: p.probe}
	for _, st := range p.steps {
		if st.verdict != nil {
			e.Verdicts = append(e.Verdicts, *st.verdict)
		}
		if st.ruled {
			e.Ruled = append(e.Ruled, st.at.index())
		}
	}
	for _, st := range p.tail {
		e.Unwitnessed = append(e.Unwitnessed, st.act.ID)
	}
	return e
}

func (e *Expected) addVerdicts(more verdict.List) {
	e.Verdicts = append(e.Verdicts, more...)
	if len(more) > 0 {
		slices.SortFunc(e.Verdicts, func(a, b verdict.Verdict) int { return cmp.Compare(a.Index, b.Index) })
	}
}

// RecoversTwice reports whether a second intrusion and recovery follow the first.
func (e *Expected) RecoversTwice() bool { return e.Attack == StolenKeys || e.Attack == SecondRecovery }

// KeepMirrors narrows the expectations to a recovery that has only the mirrors.
func (e *Expected) KeepMirrors() {
	e.Sources = slices.DeleteFunc(e.Sources, func(s Source) bool { return !s.IsMirror() })
	e.Unwitnessed, e.Altered = e.Mirrored, nil
}

func (e *Expected) save(dir Dir) error {
	return durable.Stream(dir.expectations(), 0o644, func(w io.Writer) error { return json.NewEncoder(w).Encode(e) })
}

// Expected reads what was planted in the history.
func (d Dir) Expected() (*Expected, error) {
	b, err := os.ReadFile(d.expectations())
	if err != nil {
		return nil, fmt.Errorf("%s holds no finished history (%w): make one with cadastre-drill generate", d, err)
	}
	e := new(Expected)
	if err := json.Unmarshal(b, e); err != nil || e.Version < 1 || e.Version > expectedVersion {
		return nil, fmt.Errorf("%s is damaged or of another version: generate the history again", d.expectations())
	}
	e.OldKind = e.OldKind || e.Version == 1
	return e, nil
}

// TrueState reads the state that the changes that stand lead to, before any
// recovery opens its epoch.
func (d Dir) TrueState() (*state.State, error) {
	f, err := os.Open(d.state())
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return state.ReadSnapshot(f)
}

// Bystander is the handle of an everyday holder, whom no plot touches. It is among the last to appear, and so a small one.
func (e *Expected) Bystander() string { return handleOf(int32(e.Census.Holders * 3 / 4)) }
