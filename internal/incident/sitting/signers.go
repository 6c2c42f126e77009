package sitting

import (
	"slices"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// ToCountersign returns the newest vouched base if one stolen key would undo it, and this trustee's signature would prevent that.
// A sitting signs only what it has replayed, so it must then start before that base. me is zero if the key is offline.
func ToCountersign(chain *trust.Chain, known []*trust.Vouch, me sig.PublicKey) (_ trust.BaseID, found bool) {
	vouched := slices.DeleteFunc(Known(chain, known), func(b trust.KnownBase) bool { return !b.Vouched })
	if len(vouched) == 0 {
		return trust.BaseID{}, false
	}
	e, newest := chain.Current(), vouched[len(vouched)-1]
	mayAdd := func(t trust.Trustee) bool {
		return (t.Key == me || me == sig.PublicKey{}) && !slices.Contains(newest.Signers, t.Name)
	}
	// A signature counts only beside those of its own epoch.
	return newest.BaseID, newest.Epoch == e.Number && len(newest.Signers) == e.Config.TrusteeQuorum && slices.ContainsFunc(e.Config.Trustees, mayAdd)
}
