package explain

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// shortestID is the fewest digits that are taken for the start of a change's ID.
const shortestID = 8

// Answer holds whichever kind of answer a question called for.
type Answer struct {
	Changes []*Story `json:"changes,omitempty"`
	// More is set if Changes was cut short.
	More    bool       `json:"more,omitempty"`
	Title   *Title     `json:"resource,omitempty"`
	Holders []*Account `json:"holders,omitempty"`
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

// Ask answers a question: an entry's index, a change's ID, a resource or a
// holder, after "holder:" if its handle is a number. dir is the case's, and
// sources are further copies of the log.
func (c Case) Ask(ctx context.Context, dir string, sources []string, question string) (*Answer, error) {
	if index, err := strconv.ParseUint(question, 10, 64); err == nil && len(question) < 16 {
		story, err := c.Entry(index)
		if err != nil {
			return nil, fmt.Errorf("%w; if that is a handle, write holder:%s", err, question)
		}
		if story.Change == nil && !story.Lost {
			if err := c.describeStanding(ctx, dir, sources, story); err != nil {
				story.Unread = err.Error()
			}
		}
		return &Answer{Changes: []*Story{story}}, nil
	}
	answer := new(Answer)
	if !strings.HasPrefix(question, "holder:") && len(question) >= shortestID {
		if err := c.UnfoldReview(); err != nil {
			return nil, err
		}
		answer.Changes, answer.More = c.WithID(question)
	}
	// Only an enrolment's ID can name a holder too, and the state can take long to load.
	if len(answer.Changes) > 0 && !slices.ContainsFunc(answer.Changes, func(s *Story) bool { return s.Change.Op == entry.CodeEnrol.String() }) {
		return answer, nil
	}
	whole := sync.OnceValues(func() (*state.State, error) { return c.State(dir) })
	s, err := c.outlineOr(dir, whole)
	if err != nil {
		return nil, err
	}
	// A holder's identity is the ID of its enrolment, so a question can be both.
	for _, id := range c.Named(s, question) {
		if err := c.UnfoldReview(); err != nil {
			return nil, err
		}
		account, err := c.holder(s, whole, id)
		if err != nil {
			return nil, err
		}
		answer.Holders = append(answer.Holders, account)
	}
	// An intruder can give a holder a handle that reads as a resource, which must not hide the resource.
	r, err := number.ParseQuery(question)
	if err != nil && (answer.Changes != nil || answer.Holders != nil) {
		return answer, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%.80q is no resource, holder, or change that was skipped or is under review: name a change that stands by its entry's index", question)
	}
	log, err := c.OpenLog(ctx, dir, sources)
	if err != nil {
		return nil, err
	}
	answer.Title, err = c.Title(ctx, s, log, r)
	return answer, err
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
