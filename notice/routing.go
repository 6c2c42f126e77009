package notice

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Routing is the routes, providers, AS sets and reverse DNS of some Numbers that a recovery has Withdrawn or Restored.
type Routing = inforce.Undone

// Fallen yields the verdict and the operation of each change in Undone.
func (n *Notice) Fallen(yield func(*verdict.Verdict, entry.Op) bool) {
	for _, u := range n.Undone {
		if !yield(u.Verdict, rules.AsApplied(u.Change.Op, u.Index, n.epochs)) {
			return
		}
	}
}

// SignersAt returns the keys that signed the change at an index, if it is in Undone.
func (n *Notice) SignersAt(index uint64) []sig.PublicKey {
	if at := slices.IndexFunc(n.Undone, func(u Undone) bool { return u.Index == index }); at >= 0 {
		return signers.Of(n.Undone[at].Change)
	}
	return nil
}

func (n *Notice) addRouting(v *certificate.Verified, f *File) error {
	if f.Format != FormatOverwritten && !f.mayHaveSets() && (f.Format == FormatRouted) != (len(f.Routed) > 0) {
		return fmt.Errorf("%q has routes, and no earlier format has", FormatRouted)
	}
	n.epochs = v.Chain.Effects()
	var answers []*state.Answer
	for _, lookup := range f.Routed {
		answer, err := state.Verify(v.Record.StateRoot, lookup.Query(), lookup.Proof)
		if err != nil {
			return fmt.Errorf("the routes of %s are not proven: %w", lookup.Range, err)
		}
		answers = append(answers, answer)
	}
	sets, err := n.readSets(v, f)
	if err != nil {
		return err
	}
	if len(answers) > 0 {
		n.Routing = inforce.NewUndoing(n.Fallen, n.SignersAt, n.epochs).Among(slices.Values(slices.Concat(answers, sets)))
		n.NotProven = append(n.NotProven, "That no other routes or delegations were withdrawn or restored. Compare yours with cadastre lookup.")
	}
	return n.addPaged(v, f, sets)
}
