package explain

import (
	"context"
	"encoding/json"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Title is the answer about a resource.
type Title struct {
	Range number.Range `json:"range"`
	// Chain is every witnessed entry that gave, or tried to give, any of the
	// numbers to a holder, oldest first. Only Answer.WriteJSON encodes it, as "chain".
	Chain Chain `json:"-"`
	// Holders is who holds the numbers in the legitimate state.
	Holders []Party `json:"holders"`
	// Undone is the other changes at these numbers that did not stand.
	Undone []*findings.Change `json:"undone"`
	// More is set if Undone was cut short.
	More bool `json:"more,omitempty"`
}

// A Chain is links in order. An intruder can log any number, so a long one is on disk.
type Chain struct {
	// links has them as the log tells them, and judge adds what the audit found of one.
	links *spill.List
	judge func(*Link)
	// questioned is the first link that is in question, if any is.
	questioned *findings.Change
}

// Len is the number of links.
func (c Chain) Len() int { return c.links.Len() }

// From yields the links from the one at place on, counting from 0.
func (c Chain) From(place int) iter.Seq[Link] {
	return func(yield func(Link) bool) {
		for at := c.links.At(place); !at.Done(); at.Next() {
			var link Link
			_ = json.Unmarshal(at.Record, &link) // Title encoded it.
			c.judge(&link)
			if !yield(link) {
				return
			}
		}
	}
}

// Link is one step in a chain of title.
type Link struct {
	Index uint64 `json:"index"`
	// Op is "import", "add-numbers" or "transfer". Only a transfer has From.
	Op   string `json:"op"`
	From *Party `json:"from,omitempty"`
	To   Party  `json:"to"`
	// Stands is the numbers asked about that it really moved.
	Stands []number.Range `json:"stands"`
	// Verdict is set unless it was applied in full.
	Verdict *findings.Change `json:"verdict,omitempty"`
	// Questioned is set if it stands, and is irregular or has a stolen key's approval.
	Questioned *findings.Change `json:"questioned,omitempty"`
}

// Party is a holder and the numbers that concern it.
type Party struct {
	Holder entry.HolderID `json:"holder"`
	Handle string         `json:"handle,omitempty"`
	Range  number.Range   `json:"range"`
}

// Title explains r. It reads the true log, since nothing on a suspect
// disk can be trusted to say where r appears. s is the legitimate state.
func (c Case) Title(ctx context.Context, s *state.State, log Log, r number.Range) (*Title, error) {
	t := &Title{Range: r}
	party := func(id entry.HolderID, numbers number.Range) Party {
		holder, _ := s.Holder(id)
		return Party{id, holder.Handle(), numbers}
	}
	pick := func(links []Link, index uint64, b []byte) []Link { return appendLinks(links, index, b, r, party) }
	t.Undone, t.More = matching(c.Where, verdict.MaxListed, func(change *findings.Change) bool { return change.Range != nil && change.Range.Overlaps(r) }, c.Unwitnessed)
	inChain := map[uint64]bool{}
	for _, change := range t.Undone {
		inChain[change.Index] = false
	}
	t.Chain = Chain{links: spill.New(""), judge: func(link *Link) { c.judgeLink(link, r) }}
	take := func(links []Link) error {
		for _, link := range links {
			b, err := json.Marshal(link)
			if err != nil {
				return err
			}
			t.Chain.links.Add(uint64(t.Chain.Len()), b)
			if t.Chain.questioned == nil {
				t.Chain.questioned = c.questioned(link.Index)
			}
			if _, undone := inChain[link.Index]; undone {
				inChain[link.Index] = true
			}
		}
		return t.Chain.links.Err()
	}
	may := func(note mentions.Note) bool { return note.MayGive(r) }
	if err := (&search[Link]{stitch.Span{End: c.Head.Size}, may, pick, take}).run(ctx, c, log); err != nil {
		return nil, err
	}
	for _, h := range s.Holdings(r, nil) {
		t.Holders = append(t.Holders, party(h.Holder, h.Range))
	}
	t.Undone = slices.DeleteFunc(t.Undone, func(change *findings.Change) bool {
		return inChain[change.Index] && change.Class != verdict.Unwitnessed
	})
	return t, nil
}

// judgeLink adds what the audit found of a link in the chain of r.
func (c Case) judgeLink(link *Link, r number.Range) {
	link.Questioned = c.questioned(link.Index)
	link.Verdict = c.Skipped(link.Index)
	if link.Verdict == nil || len(link.Verdict.Skipped) > 0 {
		asked, _ := link.To.Range.Intersect(r)
		link.Stands = []number.Range{asked}
		if link.Verdict != nil {
			link.Stands = asked.Without(link.Verdict.Skipped)
		}
	}
}

func appendLinks(links []Link, index uint64, b []byte, r number.Range, party func(entry.HolderID, number.Range) Party) []Link {
	if entry.TypeOf(b) == entry.TypeImport {
		_, items, _ := entry.ParseImport(b)
		for _, item := range items {
			if item.What == entry.ImportHolding && item.Name.Range.Overlaps(r) {
				links = append(links, Link{Index: index, Op: "import", To: party(item.Holder, item.Name.Range)})
			}
		}
		return links
	}
	if code := entry.CodeOf(b); code != entry.CodeTransfer && code != entry.CodeAddNumbers {
		return links
	}
	change, err := entry.ParseChange(b)
	if err != nil {
		return links
	}
	numbers, _ := entry.Addresses(change.Op)
	if !numbers.Overlaps(r) {
		return links
	}
	link := Link{Index: index, Op: change.Op.Code().String(), To: party(entry.Pool, numbers)}
	if op, ok := change.Op.(*entry.Transfer); ok {
		link.From, link.To = new(party(op.From, numbers)), party(op.To, numbers)
	}
	return append(links, link)
}
