package notice

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// An entry that was given up is in no copy and has no verdict, so nothing can prove whom it
// named. What can be proven is that the trustees gave it up, and who holds some numbers without it.

// A Lookup proves who holds some numbers in the recovered state.
type Lookup struct {
	Range number.Range `json:"range"`
	Proof []byte       `json:"proof"`
}

// Query is the question that the proof answers.
func (l Lookup) Query() state.Query { return state.Query{Kind: state.QueryNumbers, Range: l.Range} }

// GivenUp is what one recovery went without.
type GivenUp struct {
	Epoch    uint64            `json:"epoch"`
	Entries  []trust.Hole      `json:"entries,omitempty"`
	Branches []checkpoint.Tree `json:"branches,omitempty"`
}

// Moved is numbers that the writer found with another holder before the recovery.
// Only their Holding after it is proven. That is nil if nobody holds them.
type Moved struct {
	Range   number.Range   `json:"range"`
	Holding *state.Holding `json:"holding"`
}

// addGivenUp goes by every recovery so far, since one may correct the state of an earlier one that gave entries up.
func (n *Notice) addGivenUp(v *certificate.Verified, f *File) error {
	if f.Format != FormatGivenUp && (f.Format != FormatIndexed && !f.isAboutRouting() || !f.GivenUp) {
		if len(f.Moved) > 0 || f.GivenUp {
			return fmt.Errorf("only %q, or %q with given_up, can list numbers that moved", FormatGivenUp, FormatIndexed)
		}
		return nil
	}
	for _, record := range v.Chain.UpTo(v.Record.Epoch).Records(1) {
		if record.GivesUp() {
			n.GivenUp = append(n.GivenUp, GivenUp{Epoch: record.Epoch, Entries: record.Lost, Branches: record.Abandoned})
		}
	}
	if len(n.GivenUp) == 0 {
		return errors.New("it tells of entries that were given up, and no recovery gave any up")
	}
	for _, lookup := range f.Moved {
		answer, err := state.Verify(v.Record.StateRoot, lookup.Query(), lookup.Proof)
		if err != nil {
			return fmt.Errorf("the holder of %s is not proven: %w", lookup.Range, err)
		}
		if answer.Holding == nil && len(answer.Holdings) > 0 {
			return fmt.Errorf("%s is not within one holding", lookup.Range)
		}
		n.Moved = append(n.Moved, Moved{Range: lookup.Range, Holding: answer.Holding})
	}
	return nil
}
