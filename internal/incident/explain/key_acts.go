package explain

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// A Selection is some of the changes that one key signed. Zero values select all.
type Selection struct {
	Key          sig.PublicKey
	Since, Until time.Time
	// From and To are the first and last index.
	From, To uint64
	Ops      []entry.Code
	Holders  []entry.HolderID
}

// ParseOp returns the operation with this name.
func ParseOp(name string) (entry.Code, error) {
	var names []string
	for code := range entry.Code(255) {
		if known := code.String(); known == name {
			return code, nil
		} else if !strings.Contains(known, " ") {
			names = append(names, known)
		}
	}
	return 0, fmt.Errorf("%.40q is no operation: say one of %s", name, strings.Join(names, ", "))
}

// ParseTime reads a time with its zone, or a day in UTC. A day stands for its
// start, or for its end if that is asked for.
func ParseTime(text string, endOfDay bool) (time.Time, error) {
	if day, err := time.Parse(time.DateOnly, text); err == nil && endOfDay {
		return day.Add(24*time.Hour - time.Second), nil
	} else if err == nil {
		return day, nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%.40q is neither a day, such as 2026-03-01, nor a time with its zone, such as 2026-03-01T14:00:00Z", text)
	}
	return t, nil
}

// An Act is one change that a key signed.
type Act struct {
	Index   uint64           `json:"index"`
	ID      entry.ID         `json:"id"`
	When    dating.Period    `json:"when,omitzero"`
	Op      string           `json:"op"`
	Says    string           `json:"says"`
	Parties []entry.HolderID `json:"parties"`
	Range   *number.Range    `json:"range,omitempty"`
	// Class is that of its verdict, and absent if it stands. Partly says that some of it does.
	Class  verdict.Class `json:"class,omitzero"`
	Partly bool          `json:"partly,omitempty"`
}

// Acts sums up a selection.
type Acts struct {
	Key   sig.PublicKey  `json:"key"`
	Role  string         `json:"role"`
	Count int            `json:"count"`
	Stand int            `json:"stand"`
	Ops   map[string]int `json:"ops"`
	// FalselyNamed counts the other changes that bear the key's name with a signature that is not its own.
	FalselyNamed int `json:"falsely_named,omitempty"`
	// Unread is set if some entries are in no source. Nobody can tell who signed those.
	Unread bool `json:"unread,omitempty"`

	selection Selection
}

// Signed gives each selected change to take, oldest first. It reads the true log,
// since nothing on a suspect disk can be trusted to say where a key appears.
func (c Case) Signed(ctx context.Context, s *state.State, log Log, selection Selection, take func(*Act) error) (*Acts, error) {
	span, err := c.spanOf(selection)
	if err != nil {
		return nil, err
	}
	acts := &Acts{selection: selection, Key: selection.Key, Role: c.roleIn(s, selection.Key), Ops: map[string]int{}, Unread: len(c.Missing)+len(c.Lost) > 0}
	// The list has nil for a false signature.
	pick := func(list []*Act, index uint64, b []byte) []*Act {
		change := selection.match(b)
		if change == nil {
			return list
		}
		if !slices.Contains(signers.Of(change), selection.Key) {
			return append(list, nil)
		}
		return append(list, c.act(s, index, change))
	}
	skippedAt := c.VerdictFinder()
	count := func(list []*Act) error {
		for _, act := range list {
			if act == nil {
				acts.FalselyNamed++
				continue
			}
			if skipped := skippedAt(act.Index); skipped != nil {
				act.Class, act.Partly = skipped.Class, len(skipped.Skipped) > 0
			} else {
				acts.Stand++
			}
			acts.Count++
			acts.Ops[act.Op]++
			if err := take(act); err != nil {
				return err
			}
		}
		return nil
	}
	may := func(note mentions.Note) bool { return note.MaySign(&selection.Key) }
	return acts, (&search[*Act]{span, may, pick, count}).run(ctx, c, log)
}

func (c Case) spanOf(selection Selection) (stitch.Span, error) {
	timed := !selection.Since.IsZero() || !selection.Until.IsZero()
	if timed && !slices.ContainsFunc(c.Calendar, func(s dating.Stretch) bool { return s.Period != dating.Period{} }) {
		return stitch.Span{}, fmt.Errorf("these findings have no dates: run the audit again with more witnesses online, or select by --from and --to")
	}
	first, end := c.Calendar.Between(selection.Since, selection.Until)
	if selection.To > 0 && selection.To < end {
		end = selection.To + 1
	}
	return stitch.Span{First: max(first, selection.From), End: min(end, c.Head.Size)}, nil
}

// match returns the change in b if it is selected, and has some signature in the key's name.
func (s *Selection) match(b []byte) *entry.Change {
	// Whoever asks for the contacts that a key added must not miss those that it added in the other form.
	isWanted := func(op entry.Code) bool {
		return op == entry.CodeOf(b) || op.AddsContact() && entry.CodeOf(b).AddsContact()
	}
	if len(s.Ops) > 0 && !slices.ContainsFunc(s.Ops, isWanted) || !bytes.Contains(b, s.Key[:]) {
		return nil
	}
	change, err := entry.ParseChange(b)
	if err != nil {
		return nil
	}
	named := slices.ContainsFunc(change.Signatures, func(signature entry.Signature) bool { return signature.Key == s.Key })
	selected := func(id entry.HolderID) bool { return slices.Contains(s.Holders, id) }
	if !named || len(s.Holders) > 0 && !slices.ContainsFunc(change.Parties(), selected) {
		return nil
	}
	return change
}

func (c Case) act(s *state.State, index uint64, change *entry.Change) *Act {
	act := &Act{Index: index, ID: change.ID(), When: c.Calendar.When(index), Op: change.Op.Code().String(), Parties: change.Parties()}
	if r, ok := entry.Addresses(change.Op); ok {
		act.Range = &r
	}
	act.Says = headline.Renamed(change.Op.String(), act.Parties, func(id entry.HolderID) string { return c.NameIn(s, id) })
	return act
}
