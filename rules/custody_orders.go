package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// MayTakeCustody reports whether a is of the kind TakesCustody if it is now applied as an order. The trustees sign
// an appointment days before it is logged, so the log key can log one that the leader refused for a claim in between.
func MayTakeCustody(d Directory, a *Act) bool {
	isTrustee := func(key sig.PublicKey) bool { return slices.Contains(d.Meta().Trustees.Keys, key) }
	switch op := a.Op.(type) {
	case *entry.BindKeys:
		return slices.ContainsFunc(a.Signers, isTrustee) && admission{d: d}.givesCustody(op.Bindings...) != nil
	case *entry.AddContact:
		return slices.ContainsFunc(a.Signers, isTrustee) && admission{d: d}.givesCustody(entry.Binding{Holder: op.Holder, Key: op.Contact.Key}) != nil
	}
	return false
}
