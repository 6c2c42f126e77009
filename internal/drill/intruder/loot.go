package intruder

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

const lootFormat = "cadastre robbery 1"

// Loot is what a robbery did, and so what a recovery must undo. It is worked out
// from the plan of the robbery, and not by replaying the log.
type Loot struct {
	Format   string     `json:"format"`
	Registry entry.Hash `json:"registry"`
	Epoch    uint64     `json:"epoch"`
	// Thief is the handle of the holder that took the numbers.
	Thief    string       `json:"thief"`
	Verdicts verdict.List `json:"verdicts"`
	Stolen   []Stolen     `json:"stolen"`
}

// Stolen is some numbers and their rightful holder.
type Stolen struct {
	Range  number.Range   `json:"range"`
	Holder entry.HolderID `json:"holder"`
	Handle string         `json:"handle"`
}

func (l *Loot) expect(p Planted, class verdict.Class, reliedOn ...uint64) {
	l.Verdicts = append(l.Verdicts, verdict.Verdict{Index: p.Index, ID: p.ID, Class: class, Fault: rules.NoAuthority, ReliedOn: reliedOn})
}

// ParseLoot reads a Loot's JSON.
func ParseLoot(file []byte) (*Loot, error) {
	l := new(Loot)
	return l, codec.VersionedJSON(file, lootFormat, l)
}

// NotReturned returns what a state does not give back to its holder, whole.
func (l *Loot) NotReturned(s rules.Reader) (kept []Stolen) {
	for _, stolen := range l.Stolen {
		var held []number.Range
		for _, h := range s.Holdings(stolen.Range, nil) {
			if h.Holder == stolen.Holder {
				held = append(held, h.Range)
			}
		}
		if len(stolen.Range.Without(held)) > 0 {
			kept = append(kept, stolen)
		}
	}
	return kept
}
