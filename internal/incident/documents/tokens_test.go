package documents

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A download is random documents of one segment. Each one's bytes are its hash.
type download struct {
	keys          []document.Key
	before, after []bool
	tokens        []token
}

func randomDownload(seed uint64) (d download) {
	random, maker := rand.New(rand.NewPCG(seed, 0)), newTokenMaker(digestsPerToken)
	for range 300 {
		d.keys = append(d.keys, document.Key{Index: random.Uint64N(20 * sliceEntries), Hash: entry.Hash{byte(random.Uint32())}})
	}
	d.keys = document.Sorted(d.keys)
	d.before, d.after = make([]bool, len(d.keys)), make([]bool, len(d.keys))
	for _, i := range random.Perm(len(d.keys)) {
		d.before[i] = random.IntN(100) == 0
		if d.after[i] = d.before[i] || random.IntN(10) > 0; d.after[i] && !d.before[i] {
			maker.add(d.keys[i], d.keys[i].Hash[:])
			maker.slices[d.keys[i].Index/sliceEntries].bytes += random.IntN(tokenBytes / 20)
		}
	}
	d.tokens = maker.tokens(d.keys, d.before, d.after)
	return d
}

func TestTokensHaveTheDigestsOfExactlyWhatWasDownloaded(t *testing.T) {
	for seed := range uint64(20) {
		d := randomDownload(seed)
		var covered, want []int
		for _, token := range d.tokens {
			covered = append(covered, token.covers(d.keys)...)
			for _, got := range token.Digests {
				plain := document.Digest{Nonce: got.Nonce}
				for _, i := range token.covers(d.keys) {
					plain.Add(d.keys[i], d.keys[i].Hash[:])
				}
				if got != plain {
					t.Fatalf("seed %d: the token of %v has a wrong digest", seed, token.Span)
				}
			}
		}
		for i, k := range d.keys {
			first := k.Index - k.Index%sliceEntries
			if d.after[i] && !slices.Contains(d.before[firstFrom(d.keys, first):firstFrom(d.keys, first+sliceEntries)], true) {
				want = append(want, i)
			}
		}
		if !slices.Equal(covered, want) || len(d.tokens) < 2 {
			t.Fatalf("seed %d: %d tokens cover %v, want %v", seed, len(d.tokens), covered, want)
		}
	}
}

func TestATokenCoversNothingOnAnotherBranch(t *testing.T) {
	d := randomDownload(1)
	d.keys[d.tokens[0].covers(d.keys)[0]].Hash[31]++
	if got := d.tokens[0].covers(d.keys); got != nil {
		t.Errorf("it covers %v", got)
	}
}

func FuzzTokensFile(f *testing.F) {
	d, work := randomDownload(1), []*wanted{{span: stitch.Span{End: segment.Size}}}
	kept := &Tokens{Dir: f.TempDir()}
	kept.spend(nil)
	kept.add(d.tokens[:1])
	kept.keepNew()
	file, err := os.ReadFile(filepath.Join(kept.Dir, workdir.TokensFile))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		tokens := &Tokens{Dir: t.TempDir()}
		if err := os.WriteFile(filepath.Join(tokens.Dir, workdir.TokensFile), file, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, token := range tokens.spend(work)[work[0]] {
			if len(token.Digests) != 1 || len(token.covers(d.keys)) > len(d.keys) {
				t.Errorf("spent %+v", token)
			}
		}
		tokens.add(d.tokens)
	})
}

func savedTokens(t *testing.T, tokens []token) *Tokens {
	saved := &Tokens{Dir: t.TempDir()}
	saved.spend(nil)
	saved.add(tokens)
	saved.keepNew()
	return saved
}

func TestANonceThatOneTokenDisclosedIsUsedForNoOtherLater(t *testing.T) {
	d := randomDownload(1)
	saved := savedTokens(t, d.tokens)
	part, whole := &wanted{span: d.tokens[0].Span}, &wanted{span: stitch.Span{End: segment.Size}}
	disclosed := saved.spend([]*wanted{part})[part][0].Digests[0].Nonce
	later := saved.spend([]*wanted{whole})[whole]
	if len(later) != len(d.tokens) {
		t.Errorf("%d of %d tokens are left", len(later), len(d.tokens))
	}
	for _, token := range later {
		if token.Digests[0].Nonce == disclosed {
			t.Errorf("a node could have kept its answer for %v", token.Span)
		}
	}
}

func TestATokenThatHasLostItsSumIsNotUsed(t *testing.T) {
	damaged := randomDownload(1).tokens[:1]
	damaged[0].Digests[digestsPerToken-1].Sum = entry.Hash{}
	whole := &wanted{span: stitch.Span{End: segment.Size}}
	if spent := savedTokens(t, damaged).spend([]*wanted{whole})[whole]; len(spent) > 0 {
		t.Errorf("a node with no documents would match %+v", spent)
	}
}
