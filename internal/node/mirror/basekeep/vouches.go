package basekeep

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A trustee's check vouches for the head of a recovery's record before that record has opened its epoch, and
// does not wait for it to. So a mirror also keeps vouches for the next epoch, from the trustees of this one.
// They count for nothing until then, but that it takes the pieces of a base which a quorum has signed.

const (
	// draftsForEachKey is how many vouches for the next epoch one key may have here.
	draftsForEachKey = 2
	// allVouchedUpTo is how many vouched bases keep their vouches before the older ones are thinned as a record would.
	allVouchedUpTo = 512
)

// A signature is one trustee's on one vouch.
type signature struct {
	vouch trust.Hash
	trust.Approval
}

func isNext(chain *trust.Chain, v *trust.Vouch) bool { return v.Epoch == chain.Current().Number+1 }

// goodSignatures returns, one to a vouch, the present trustees' signatures among offered that held lacks. It counts those that are not good.
func goodSignatures(chain *trust.Chain, held, offered []*trust.Vouch) (good []*trust.Vouch, bad int) {
	e, known := chain.Current(), map[signature]bool{}
	for _, v := range basestore.Apart(held) {
		known[signature{v.Digest(), v.Signatures[0]}] = true
	}
	for _, v := range basestore.Apart(offered) {
		s := signature{v.Digest(), v.Signatures[0]}
		if known[s] {
			continue
		}
		fits := v.Registry == chain.ID() && (isNext(chain, v) || v.Epoch == e.Number && v.Record == e.Digest)
		if fits && len(e.Config.Signers(v)) == 1 {
			known[s], good = true, append(good, v)
		} else {
			bad++
		}
	}
	return good, bad
}

// Keepable returns the signatures among vouches that a mirror would take, with those of one vouch together.
func Keepable(chain *trust.Chain, vouches []*trust.Vouch) []*trust.Vouch {
	good, _ := goodSignatures(chain, nil, vouches)
	return together(good)
}

// together joins the signatures of each vouch, and puts the vouches in order.
func together(vouches []*trust.Vouch) []*trust.Vouch {
	byDigest := map[trust.Hash]*trust.Vouch{}
	for _, v := range basestore.Apart(vouches) {
		if first := byDigest[v.Digest()]; first != nil {
			first.Signatures.Add(v.Signatures[0])
		} else {
			byDigest[v.Digest()] = v
		}
	}
	return slices.SortedFunc(maps.Values(byDigest), func(a, b *trust.Vouch) int {
		return cmp.Or(a.Base.Compare(b.Base), cmp.Compare(a.Epoch, b.Epoch), slices.Compare(a.Record[:], b.Record[:]))
	})
}

// withinBounds chooses the good signatures to keep. Each key has room of its own for those that lack
// a quorum, and its largest bases have it. So no key crowds out another, and no old vouch a newer one.
func withinBounds(chain *trust.Chain, good []*trust.Vouch, logSize uint64) (kept []*trust.Vouch) {
	type room struct {
		key          sig.PublicKey
		next, stride bool
	}
	config, used := &chain.Current().Config, map[room]int{}
	var approved []*trust.Vouch
	for _, v := range slices.Backward(together(good)) {
		if len(v.Signatures) >= config.TrusteeQuorum && !isNext(chain, v) {
			approved = append(approved, v)
			continue
		}
		// A sitting signs a head for each trustee. The sitting before is kept too, since colleagues may have read its heads and be at work on them.
		r, limit := room{next: isNext(chain, v)}, 2*len(config.Trustees)
		if r.next {
			limit = draftsForEachKey
		} else if r.stride = v.Base.Size%bases.Stride == 0 && v.Base.Size <= logSize; r.stride {
			limit = 2 * int(logSize/bases.Stride)
		}
		for _, one := range basestore.Apart([]*trust.Vouch{v}) {
			r.key = one.Signatures[0].Key
			if used[r]++; used[r] <= limit {
				kept = append(kept, one)
			}
		}
	}
	slices.Reverse(approved)
	sizes := make([]uint64, len(approved))
	for i, v := range approved {
		sizes[i] = v.Base.Size
	}
	for i, worth := range trust.WorthKeeping(sizes) {
		if worth || i >= len(approved)-allVouchedUpTo {
			kept = append(kept, approved[i])
		}
	}
	return together(kept)
}

// Vouched returns, in order, the bases that a mirror with these vouches takes the pieces of, unless it has thinned them out.
// It is for those who keep or send pieces. Whoever would start from a base must ask [trust.Chain.Bases].
func Vouched(chain *trust.Chain, vouches []*trust.Vouch) (ids []trust.BaseID) {
	e := chain.Current()
	for _, b := range chain.Bases(vouches, trust.NewestToSigners(e), rules.Ruling{}) {
		if b.Vouched {
			ids = append(ids, b.BaseID)
		}
	}
	for _, v := range together(vouches) {
		if isNext(chain, v) && v.Registry == chain.ID() && e.Config.Approved(v) == nil {
			ids = append(ids, v.Base)
		}
	}
	slices.SortFunc(ids, trust.BaseID.Compare)
	return slices.Compact(ids)
}
