package explain

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Answer holds whichever kind of answer a question called for.
type Answer struct {
	Changes []*Story `json:"changes,omitempty"`
	// More is set if Changes was cut short.
	More    bool       `json:"more,omitempty"`
	Title   *Title     `json:"resource,omitempty"`
	Holders []*Account `json:"holders,omitempty"`
	// Readings is set if the question can mean several things. Each begins with a spelling that means it alone.
	Readings []string `json:"readings,omitempty"`
}

// WriteJSON writes the answer as one object, with no more of a chain of title in memory than one link.
func (a *Answer) WriteJSON(out io.Writer) error {
	if a.Title == nil {
		return json.NewEncoder(out).Encode(a)
	}
	others := *a
	others.Title = nil
	rest, badRest := json.Marshal(others)
	title, badTitle := json.Marshal(a.Title)
	if err := errors.Join(badRest, badTitle); err != nil {
		return err
	}
	w := bufio.NewWriterSize(out, 1<<16) // Flush reports any failure to write.
	fmt.Fprintf(w, `{"resource":%s,"chain":`, title[:len(title)-1])
	separator, end := "[", "null}"
	for link := range a.Title.Chain.From(0) {
		b, err := json.Marshal(link)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "%s%s", separator, b)
		separator, end = ",", "]}"
	}
	if string(rest) != "{}" {
		end += ","
	}
	fmt.Fprintf(w, "%s%s\n", end, rest[1:])
	return w.Flush()
}

// Open reads the findings in an audit's or a recovery's directory. Ask needs no
// more, but Impact needs them unfolded.
func Open(dir string) (Case, error) {
	f, err := findings.Skim(dir)
	if err == nil && !f.Replayed {
		err = fmt.Errorf("the audit in %s was refused before it judged any change: see its report", dir)
	}
	return NewCase(f), err
}

// Names is the directory of all that the case can explain. s is the legitimate state, which may lack the records.
// Only the changes among the findings are known by their IDs, and Review must be unfolded for those.
func (c Case) Names(s *state.State) names.Directory {
	handles := make(map[entry.HolderID]string, len(c.Holders))
	for id, h := range c.Holders {
		handles[id] = h.Handle
	}
	d := names.In(s, handles)
	d.HasEntry = func(index uint64) bool {
		_, err := c.Entry(index)
		return err == nil
	}
	d.HasChange = func(digits string) bool {
		stories, _ := c.WithID(digits)
		return len(stories) > 0
	}
	return d
}

// Ask answers each reading of a question: an entry's index, a change's ID, a holder and a resource.
// dir is the case's, and sources are further copies of the log.
func (c Case) Ask(ctx context.Context, dir string, sources []string, question string) (*Answer, error) {
	whole := sync.OnceValues(func() (*state.State, error) { return c.State(dir) })
	s, errState := c.outlineOr(dir, whole)
	if errState != nil { // An entry or a change needs no state.
		s = state.Empty()
	}
	if err := c.UnfoldReview(); err != nil {
		return nil, err
	}
	readings := c.Names(s).Readings(question, names.Any)
	// Any index is also an AS number, whose chain of title takes a pass over the log. That reading is only named.
	_, notBare := strconv.ParseUint(question, 10, 64)
	answer := new(Answer)
	for _, r := range readings {
		var err error
		switch {
		case r.Kind == names.Entry:
			err = c.addEntry(ctx, dir, sources, r.Index, answer)
		case r.Kind == names.Change:
			var stories []*Story
			stories, answer.More = c.WithID(r.Digits)
			answer.Changes = append(answer.Changes, stories...)
		case errState != nil:
		case r.Kind == names.Holder:
			var account *Account
			account, err = c.holder(s, whole, r.Holder)
			answer.Holders = append(answer.Holders, account)
		case notBare != nil && answer.Title == nil:
			var log Log
			if log, err = c.OpenLog(ctx, dir, sources); err == nil {
				answer.Title, err = c.Title(ctx, s, log, r.Range)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if answer.Changes == nil && answer.Holders == nil && answer.Title == nil {
		return nil, cmp.Or(errState, c.unnamed(question))
	}
	answer.Readings = worthNaming(readings, s)
	return answer, nil
}

func (c Case) addEntry(ctx context.Context, dir string, sources []string, index uint64, answer *Answer) error {
	story, err := c.Entry(index)
	if err != nil {
		return err
	}
	if story.Change == nil && !story.Lost {
		if err := c.describeStanding(ctx, dir, sources, story); err != nil {
			story.Unread = err.Error()
		}
	}
	answer.Changes = append(answer.Changes, story)
	return nil
}

// unnamed says why a question has no answer.
func (c Case) unnamed(question string) error {
	if index, err := strconv.ParseUint(strings.TrimPrefix(question, names.EntryPrefix), 10, 64); err == nil {
		if _, err := c.Entry(index); err != nil {
			return fmt.Errorf("%w; no holder or listed change has that name either, and an AS number begins with AS", err)
		}
	}
	return fmt.Errorf("%.80q is no resource, holder, or change that was skipped or is under review: name a change that stands by its entry's index", question)
}

// worthNaming words the readings, if they are of several things. An enrolment and its holder are one,
// and an AS number that nobody holds is none.
func worthNaming(readings []names.Reading, s *state.State) (words []string) {
	if len(readings) == 2 && readings[0].Kind == names.Change && readings[1].Kind == names.Holder && !readings[1].ByHandle {
		return nil
	}
	for _, r := range readings {
		if r.Kind != names.Numbers || r.Range.Family != number.ASN || isHeld(s, r.Range) {
			words = append(words, r.String())
		}
	}
	if len(words) < 2 {
		return nil
	}
	return words
}

func isHeld(s *state.State, r number.Range) bool {
	a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: r, Limit: 1})
	return err == nil && a.Holder != nil && a.Holder.ID != entry.Pool
}

// Outline is State for those who need no record. It is far quicker after an audit.
func (c Case) Outline(dir string) (*state.State, error) {
	return c.outlineOr(dir, func() (*state.State, error) { return c.State(dir) })
}

func (c Case) outlineOr(dir string, whole func() (*state.State, error)) (*state.State, error) {
	if outline := workdir.ReadOutline(dir, c.HeadStateRoot); outline != nil {
		return outline, nil
	}
	return whole()
}

// State is the legitimate state: the audit's, or else that of the recovery's seed.
func (c Case) State(dir string) (*state.State, error) {
	var errSaved error
	if saved.Size(dir) == c.Head.Size {
		saved, err := saved.ReadReplay(dir)
		if err == nil && saved.State.Root() == c.HeadStateRoot {
			return saved.State, nil
		}
		errSaved = err
	}
	s, err := SeedState(dir, c.Head, c.QuarantineRoot)
	if err != nil {
		return nil, fmt.Errorf("%s holds no state for its findings, so run the audit again: %w", dir, errors.Join(errSaved, err))
	}
	return s, nil
}

// SeedState reads the state of the seed in a recovery's directory, if that recovery had this head and these verdicts.
func SeedState(dir string, head checkpoint.Tree, quarantine entry.Hash) (*state.State, error) {
	seed := filepath.Join(dir, workdir.SeedDir)
	records := archive.ReadRecords(seed)
	if len(records) == 0 {
		return nil, fmt.Errorf("there is no seed in %s", seed)
	}
	record, err := trust.ParseRecord(records[len(records)-1])
	if err != nil || record.Head != head || record.QuarantineRoot != quarantine {
		return nil, errors.Join(fmt.Errorf("%s is of another audit", seed), err)
	}
	f, err := os.Open(archive.StatePath(seed))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return state.ReadSnapshot(f)
}
