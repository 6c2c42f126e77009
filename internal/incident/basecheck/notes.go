package basecheck

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// A note is the base that a replay gave at one size.
type note struct {
	ID trust.BaseID `json:"id"`
	// Epoch is the last that it takes in, and Record the digest of that epoch's record.
	Epoch  uint64     `json:"epoch"`
	Record trust.Hash `json:"record"`

	Root  checkpoint.Hash `json:"root"`
	Rules uint64          `json:"rules"`
	State trust.Hash      `json:"state"`
	Carry trust.Hash      `json:"carry"`
	Count trust.Hash      `json:"count"`
}

// firstRules is the version of the rules that was the newest when bases were first made.
const firstRules = 8

func (n *note) faultOf(b *bases.Base) string {
	switch {
	case b.Tree.Root != n.Root:
		return "it is of another history"
	case b.StateRoot != n.State:
		return fmt.Sprintf("it has the state root %s, and the log gives %s", b.StateRoot, n.State)
	case b.CountRoot != n.Count:
		return "its count of each holder's entries is not the log's"
	case b.Rules != n.Rules && b.Rules >= firstRules && n.Rules != 0: // No replay here would start at it.
		return ""
	case b.CarryHash != n.Carry:
		return "its verdicts, or what else it carries, are not the log's"
	}
	return "its description is not the one that the log gives"
}

// Recall reads the notes in Dir. Without them the bases are made again.
func (c *Check) Recall() {
	if c.Dir != "" && workdir.ReadJSON(c.Dir, workdir.ComparedBasesFile, &c.notes) != nil {
		c.notes = nil
	}
}

// noteOn returns one that shows a base to be true, or else one that holds for this log at that size, or nil.
func (c *Check) noteOn(id trust.BaseID) *note {
	if i := slices.IndexFunc(c.notes, func(n note) bool { return n.ID == id }); i >= 0 {
		return &c.notes[i]
	}
	for i, n := range slices.Backward(c.notes) {
		if n.ID.Size != id.Size || n.Epoch != bases.RecordsOf(c.Chain, nil).LastTakenIn(id.Size) || n.Record != c.Chain.Epoch(n.Epoch).Digest {
			continue
		}
		if root, known := c.Head.RootAt(id.Size); known && root == n.Root {
			return &c.notes[i]
		}
	}
	return nil
}

func (c *Check) note(b *bases.Base) error {
	n := note{
		ID: b.ID(), Epoch: b.Epoch, Record: c.Chain.Epoch(b.Epoch).Digest,
		Root: b.Tree.Root, Rules: b.Rules, State: b.StateRoot, Carry: b.CarryHash, Count: b.CountRoot,
	}
	if c.notes = append(c.notes, n); c.Dir == "" {
		return nil
	}
	err := workdir.UpdateJSON(c.Dir, workdir.ComparedBasesFile, func(all *[]note) {
		*all = append(slices.DeleteFunc(*all, func(old note) bool { return old.ID.Size == n.ID.Size }), n)
	})
	if err != nil {
		c.Log.Printf("the base at entry %d will be compared again, since it could not be noted: %v", n.ID.Size, err)
	}
	return nil
}
