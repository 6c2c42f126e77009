package sitting

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/node/mirror/basekeep"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// mostHeld is how many bases' pieces a sitting keeps: 9 GB at 4 million records. Only a first sitting makes more.
const mostHeld = 16

// Known lists the bases that trustees have signed, in a chain that the witnesses have just shown to be the newest.
func Known(chain *trust.Chain, vouches []*trust.Vouch) []trust.KnownBase {
	return chain.Bases(vouches, trust.NewestToSigners(chain.Current()), rules.Ruling{})
}

// sizesToCompute returns, in order, the sizes up to head at which a sitting makes a base if its replay passes them.
//
// Of each trustee it takes one proposal, the largest size that they have signed, so a hostile one can add only one
// base to the work. A replay passes a vouched base if it cannot start there, or is told not to. Making it then mends or checks it.
func sizesToCompute(chain *trust.Chain, known []*trust.Vouch, head uint64) []uint64 {
	sizes, proposals := []uint64{head}, map[sig.PublicKey]uint64{}
	for size := uint64(bases.Stride); size < head; size += bases.Stride {
		sizes = append(sizes, size)
	}
	for _, v := range chain.GoodVouches(known) {
		for _, s := range v.Signatures {
			if v.Base.Size <= head {
				proposals[s.Key] = max(proposals[s.Key], v.Base.Size)
			}
		}
	}
	for _, size := range proposals {
		sizes = append(sizes, size)
	}
	for _, b := range Known(chain, known) {
		if b.Vouched && b.Size <= head {
			sizes = append(sizes, b.Size)
		}
	}
	slices.Sort(sizes)
	return slices.DeleteFunc(slices.Compact(sizes), func(size uint64) bool { return isAmongLost(chain, size) })
}

// isAmongLost reports whether a size lies inside entries that a recovery gave up. The log's root there is lost with them, so it has no base.
func isAmongLost(chain *trust.Chain, size uint64) bool {
	lost := bases.RecordsOf(chain, nil).Lost(math.MaxUint64)
	return slices.ContainsFunc(lost, func(s rules.Stretch) bool { return s.First < size && size < s.End })
}

// sizesToHold returns the newest of the sizes whose pieces mirrors would keep. The monitor sends them the others.
func sizesToHold(sizes []uint64, oldUpTo uint64) []uint64 {
	kept := basekeep.Thin(sizes, oldUpTo)
	return kept[max(0, len(kept)-mostHeld):]
}

// A Dispute is some trustees' vouch for another base than this machine computed for that size.
type Dispute struct {
	trust.SignedBase
	// Computed is this machine's digest.
	Computed trust.Hash `json:"computed"`
}

func (d Dispute) String() string {
	return fmt.Sprintf("%s signed the base %.16s at entry %d, where this machine computed %.16s", strings.Join(d.Signers, " and "), d.Digest, d.Size, d.Computed)
}

// Disputes returns those among known, given the vouches that this machine computed.
func Disputes(chain *trust.Chain, mine, known []*trust.Vouch) (found []Dispute) {
	for _, theirs := range Known(chain, known) {
		i := slices.IndexFunc(mine, func(v *trust.Vouch) bool { return v.Base.Size == theirs.Size })
		if i >= 0 && mine[i].Base != theirs.BaseID {
			found = append(found, Dispute{theirs.SignedBase, mine[i].Base.Digest})
		}
	}
	return found
}
