package batch

import (
	"meridian.example/cadastre/internal/crypto/batch/curve"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/sig"
)

const pageSize = curve.HintedRun

// A page holds queued signatures. Pages never move, so a caller can keep the place
// of a digest, and one page's work fits in a core's cache.
type page struct {
	messages  [pageSize]multihash.Message // R, the key and the digest
	responses [pageSize][32]byte          // s
	names     [pageSize]uint32            // as in keyTable.byName
	keys      [pageSize]int32             // in Verifier.keys, once the page is decoded
	kept      *decoded                    // only a search needs this
}

// decoded is what a page's signatures put into a sum.
type decoded struct {
	nonces     [pageSize]curve.Affine // R; not valid once the signature has its verdict
	challenges [pageSize][64]byte     // h, not reduced
}

// scratch is the working memory for one page.
type scratch struct {
	decoded
	encodings [pageSize][32]byte
	weights   [pageSize]curve.Weight
	lines     [pageSize]int32
}

func (v *Verifier) at(id int) (p *page, i int) {
	return v.pages[uint(id-v.forgotten)/pageSize], int(uint(id) % pageSize)
}

// forgetSummed reuses the pages that are in the sum, while they are still in the cache.
func (v *Verifier) forgetSummed() {
	if n := (v.summed - v.forgotten) / pageSize; n < len(v.pages) {
		v.pages[0], v.pages[n] = v.pages[n], v.pages[0]
	}
	v.forgotten = v.summed
	// Any more are left from a batch that was kept whole.
	const needed = 4
	if len(v.pages) > needed {
		clear(v.pages[needed:])
		v.pages = v.pages[:needed]
	}
}

func (p *page) set(i int, public *sig.PublicKey, s *sig.Signature) (digest *[32]byte) {
	// By way of variables, as the compiler would call memmove for a copy that may overlap.
	nonce := [32]byte(s[:32])
	response := [32]byte(s[32:])
	key := *public
	message := &p.messages[i]
	*(*[32]byte)(message[:]), *(*[32]byte)(message[32:]), p.responses[i] = nonce, key, response
	return (*[32]byte)(message[64:])
}

func keyOf(message *multihash.Message) *sig.PublicKey { return (*sig.PublicKey)(message[32:]) }

func (p *page) get(i int) (public sig.PublicKey, digest [32]byte, s sig.Signature) {
	message := &p.messages[i]
	copy(s[:32], message[:])
	copy(s[32:], p.responses[i][:])
	return *keyOf(message), [32]byte(message[64:]), s
}

func (v *Verifier) prepare() {
	if v.scratch == nil {
		v.scratch = new(scratch)
		v.hasher = new(multihash.Hasher512)
		v.nonces = curve.NewRandomSum(&v.curve)
	}
}

// decode finds R and h for the n signatures of the page that starts at first. It
// judges those that are not well formed.
func (v *Verifier) decode(to *decoded, first, n int) {
	p, _ := v.at(first)
	encodings := v.scratch.encodings[:n]
	for i := range encodings {
		nonce := [32]byte(p.messages[i][:])
		encodings[i] = nonce
	}
	v.keys.findAll(p.keys[:n], p.names[:n], p.messages[:n], &v.curve)
	v.hasher.Sum(to.challenges[:], p.messages[:n])

	hints := v.hints[min(len(v.hints), first/curve.PerHint*curve.HintSize):]
	// A hint saves about seven times what it costs to try.
	if roots := v.decoder.Decode(&v.curve, to.nonces[:], encodings, hints); roots > pageSize*7/8 {
		v.hints = v.hints[:len(v.hints)-len(hints)]
	}

	for i := range n {
		if !to.nonces[i].Valid() || !v.keys.isUsable(p.keys[i]) || !isCanonical(&p.responses[i]) {
			v.checkAlone(first + i)
			to.nonces[i] = curve.Affine{}
		}
	}
}

// decodeAndKeep decodes the whole batch for a search.
func (v *Verifier) decodeAndKeep() {
	v.prepare()
	for first := 0; first < v.queued; first += pageSize {
		p, _ := v.at(first)
		if p.kept == nil {
			p.kept = new(decoded)
		}
		v.decode(p.kept, first, min(pageSize, v.queued-first))
	}
}

// pending lists the kept signatures that have no verdict yet.
func (v *Verifier) pending() []int32 {
	ids := make([]int32, 0, v.queued)
	for id := range v.queued {
		if p, i := v.at(id); p.kept.nonces[i].Valid() {
			ids = append(ids, int32(id))
		}
	}
	return ids
}
