package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/trust"
)

const (
	formatKind = "cadastre history "
	format     = formatKind + "1"
)

// Newest is the bound that leaves out no entry.
const Newest = math.MaxUint64

// A History is consecutive pages about one subject, proven.
type History struct {
	Subject Subject `json:"subject"`
	// Checkpoint is the last page's.
	Checkpoint checkpoint.Number `json:"checkpoint"`
	// Items are newest first.
	Items []Item `json:"items"`
	// Next is the bound from which to ask for more, and 0 if there is no more.
	Next      uint64   `json:"next"`
	NotProven []string `json:"not_proven"`
	// Fenced says that the trustees have closed Checkpoint's epoch, and Warning what that
	// means. A client sets them from the trustees' order. A saved history has neither.
	Fenced  bool   `json:"fenced,omitempty"`
	Warning string `json:"warning,omitempty"`

	file  file
	chain *trust.Chain
}

// A file holds only evidence, so there is nothing in it to misread.
type file struct {
	Format  string          `json:"format"`
	Subject Subject         `json:"subject"`
	Records []*trust.Record `json:"records"`
	Pages   []savedPage     `json:"pages"`
}

type savedPage struct {
	Note *checkpoint.Signed `json:"note"`
	Page
}

// Start returns an empty history of s, whose first page lies below index before.
func Start(s Subject, before uint64) *History {
	return &History{Subject: s, Items: []Item{}, Next: before, file: file{Format: format, Subject: s}}
}

// Chain returns the epochs that the last page was checked with.
func (h *History) Chain() *trust.Chain { return h.chain }

// Copy returns a history to which pages can be added without changing h.
func (h *History) Copy() *History {
	other := *h
	other.Items, other.file.Pages = slices.Clip(h.Items), slices.Clone(h.file.Pages)
	return &other
}

// RecoveredBetween reports whether a recovery opened an epoch after older, up to newer.
func RecoveredBetween(chain *trust.Chain, older, newer uint64) bool {
	recovery := LatestRecovery(chain, newer)
	return recovery != nil && recovery.Epoch > older
}

// Add checks the next page and adds it. After an error, h is as it was. If a recovery
// came since the page before, what it made of the items so far is unknown.
func (h *History) Add(chain *trust.Chain, at *trust.Verified, p Page) error {
	items, err := p.Check(chain, at, h.Subject, h.Next)
	if err != nil {
		return err
	}
	if len(h.Items) > 0 && RecoveredBetween(chain, h.Checkpoint.Epoch, at.Number.Epoch) {
		if chain.GaveUpBetween(h.Checkpoint.Epoch, at.Number.Epoch) {
			return fmt.Errorf("a recovery gave entries up between the pages of checkpoints %s and %s: ask for the history again", h.Checkpoint, at.Number)
		}
		h.Items = slices.Clone(h.Items)
		for i := range h.Items {
			if item := &h.Items[i]; item.Standing != SetAside { // which no later recovery takes back
				item.Standing, item.Verdict = Unknown, nil
			}
		}
	}
	h.Items = append(h.Items, items...)
	h.Next = p.Next
	h.Checkpoint = at.Number
	h.NotProven = Caveats(chain, at.Number.Epoch)
	if last := len(h.file.Pages) - 1; last >= 0 && len(h.file.Pages[last].Entries) == 0 {
		h.file.Pages = h.file.Pages[:last] // it proved nothing
	}
	h.chain, h.file.Records = chain, chain.Records(1)
	h.file.Pages = append(h.file.Pages, savedPage{at.Signed, p})
	return nil
}

// Marshal returns h as a file that Verify checks offline.
func (h *History) Marshal() ([]byte, error) {
	b, err := json.Marshal(h.file)
	return append(b, '\n'), err
}

// Is reports whether b claims to be a saved history, of any version.
func Is(b []byte) bool { return strings.HasPrefix(codec.FormatOf(b), formatKind) }

// Verify checks a saved history against the chain from a trust file.
func Verify(chain *trust.Chain, b []byte) (*History, error) {
	var f file
	if err := codec.VersionedJSON(b, format, &f); err != nil {
		return nil, fmt.Errorf("reading the history: %w", err)
	}
	if slices.Contains(f.Records, nil) {
		return nil, errors.New("malformed history: a record is null")
	}
	chain, err := chain.Extend(f.Records...)
	if err != nil {
		return nil, fmt.Errorf("the history's epoch records do not follow from the trust file: %w", err)
	}
	if len(f.Pages) == 0 {
		return nil, errors.New("malformed history: it has no page")
	}
	h := Start(f.Subject, Newest)
	for i, p := range f.Pages {
		if p.Note == nil || p.Checkpoint.Less(h.Checkpoint) {
			return nil, fmt.Errorf("page %d of the history has no checkpoint, or an older one than the page before", i+1)
		}
		at, err := chain.Verify(p.Note)
		if err == nil {
			err = h.Add(chain, at, p.Page)
		}
		if err != nil {
			return nil, fmt.Errorf("page %d of the history: %w", i+1, err)
		}
	}
	return h, nil
}
