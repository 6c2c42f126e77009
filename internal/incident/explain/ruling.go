package explain

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
)

// A Rule is what a ruling is to say of a selection.
type Rule string

// The rules.
const (
	// Stolen: the key was stolen, from the first selected change on.
	Stolen Rule = "stolen"
	// Except: the selected changes are genuine, although the key was stolen by then.
	Except Rule = "except"
	// Void: each selected change is undone, and the key stays good.
	Void Rule = "void"
)

// mostNamed is the most changes that one step names. Trustees read a record, and every client fetches it.
const mostNamed = 10_000

// A Drafter adds what a rule says of some changes to a ruling.
type Drafter struct {
	rule   Rule
	ruling *ruling.Draft
	size   uint64
	dates  []findings.Date
	// final reports whether no ruling can make the change at an index stand again.
	final func(index uint64) bool
	acts  []*Act
}

// NewDrafter returns one that amends ruling.
func (c Case) NewDrafter(rule Rule, ruling *ruling.Draft) *Drafter {
	return &Drafter{rule: rule, ruling: ruling, size: c.Head.Size, dates: c.Dates, final: c.setAsideEarlier}
}

func (c Case) setAsideEarlier(index uint64) bool {
	change := c.Skipped(index)
	return change != nil && change.Earlier
}

// Check refuses an unknown rule.
func (r Rule) Check() error {
	if r != Stolen && r != Except && r != Void {
		return fmt.Errorf("%.40q is no rule: say stolen, except or void", string(r))
	}
	return nil
}

// Add selects one more change. They must come in order.
func (d *Drafter) Add(act *Act) error {
	// A change that falls for another reason is named all the same, since a later step can take that reason away.
	if d.rule == Stolen && len(d.acts) > 0 || d.rule == Void && act.Class != 0 && !act.Partly && d.final(act.Index) {
		return nil
	}
	if len(d.acts) == mostNamed {
		return fmt.Errorf("more than %d changes are selected, which is too many to name in a record: select fewer, or rule the key stolen from another time", mostNamed)
	}
	d.acts = append(d.acts, act)
	return nil
}

// checkTimes refuses to name a change that may lie outside the selection's times. A search errs wide, which is
// safe for the start of a theft. But an exception would let a theft stand, and a void would undo an honest change.
func (d *Drafter) checkTimes(selection Selection) error {
	var doubtful []uint64
	for _, act := range d.acts {
		if d.rule != Stolen && !dating.IsWithin(act.When, selection.Since, selection.Until) {
			doubtful = append(doubtful, act.Index)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	return fmt.Errorf("the witnesses' checkpoints do not show whether %s came within those times, so the ruling is unchanged: "+
		"list the changes without --rule, ask the key's owner, and select by --from and --to in place of --since and --until", Entries(doubtful))
}

// Amend changes the ruling, and says in words how. acts sums up the selection, unless no key was asked about.
func (d *Drafter) Amend(acts *Acts) (string, error) {
	var selection Selection
	if acts != nil {
		selection = acts.selection
	}
	if err := d.checkTimes(selection); err != nil {
		return "", err
	}
	draft, key := d.ruling, selection.Key
	if d.rule == Void {
		return d.void(draft)
	}
	theft := draft.TheftOf(key)
	if d.rule == Except {
		if theft == nil {
			return "", errors.New("the ruling does not have this key as stolen, so there is nothing to except: use --rule stolen first")
		}
		return d.except(theft)
	}
	if theft != nil && len(d.acts) == 0 {
		return "", errors.New("no change is selected, and the ruling has this key as stolen already, so it is unchanged: select the first change that the thief signed")
	}
	// A key that has signed nothing since the theft is barred from now on.
	from := d.size
	if len(d.acts) > 0 {
		from = d.acts[0].Index
	}
	draft.SetStolen(key, from, d.dates...)
	return fmt.Sprintf("The key is stolen from entry %d on. That takes all that it signed from there, selected or not, but for %d exception(s).", from, len(draft.TheftOf(key).Except)), nil
}

func (d *Drafter) except(theft *ruling.DraftTheft) (string, error) {
	if theft.From == nil {
		return "", errors.New("the ruling dates this key's theft by a time: use --rule stolen with --since to turn that into an entry first")
	}
	var indexes []uint64
	for _, act := range d.acts {
		if act.Index >= *theft.From {
			indexes = append(indexes, act.Index)
		}
	}
	if len(indexes) == 0 {
		return "", fmt.Errorf("no selected change is at or after entry %d, where the theft begins, so the ruling is unchanged", *theft.From)
	}
	leftOut := d.ruling.Except(theft.Key, indexes...)
	if len(leftOut) == len(indexes) {
		return "", fmt.Errorf(`the ruling undoes %s whoever signed, so it is unchanged: to reverse that, first take it out of "void" and "disowned" in the file`, Entries(leftOut))
	}
	did := fmt.Sprintf("The stolen key's signature still counts in %d change(s).", len(theft.Except))
	if len(leftOut) > 0 {
		did += fmt.Sprintf(" That leaves out %s, which the ruling undoes whoever signed.", Entries(leftOut))
	}
	return did, nil
}

func (d *Drafter) void(draft *ruling.Draft) (string, error) {
	if len(d.acts) == 0 {
		return "", errors.New("no change is selected that an earlier recovery has not set aside, so the ruling is unchanged")
	}
	draft.AddVoids(d.Voids()...)
	return fmt.Sprintf("The ruling voids %d change(s) by name.", len(draft.Void)), nil
}

// Voids returns the selected changes, if the rule is to void them.
func (d *Drafter) Voids() (voids []rules.Void) {
	for _, act := range d.acts {
		if d.rule == Void {
			voids = append(voids, rules.Void{Index: act.Index, ID: act.ID})
		}
	}
	return voids
}
