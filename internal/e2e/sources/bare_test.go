package sources

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/trust"
)

// cleanChunk is the one between the two bases that has no verdict.
const cleanChunk = olderBase / chunk

// bareNode serves the clean chunk of a log without its signatures, and returns that one's hash.
func bareNode(t *testing.T, log [][]byte) (http.Handler, entry.Hash) {
	dir, entries := t.TempDir(), slices.Clone(log[cleanChunk*chunk:][:chunk])
	var blanker segment.Blanker
	for i := range entries {
		entries[i] = bytes.Clone(entries[i])
		blanker.Blank(entries[i])
	}
	w := must(segment.NewBareWriter(dir, 0))
	hash := must(w.Add(cleanChunk, entries, nil))
	ok(w.Commit())
	return http.StripPrefix(basestore.BarePath, stored.Handler(dir)), entry.Hash(hash)
}

type madeBase struct{ id trust.BaseID }

func (*madeBase) Keep(uint64) bases.Keep { return nil }

func (m *madeBase) Made(b *bases.Base) error {
	m.id = b.ID()
	return nil
}

// testBareChunks has rulings that reach into the clean chunk. The newer base has another signer than the older.
func (s *boardScene) testBareChunks(t *testing.T) {
	stretched := s.stretched
	node, hash := bareNode(t, s.log)
	if want := []entry.Hash{stretched.Bare[0], {}, hash, {}}; !slices.Equal(stretched.Bare, want) {
		t.Fatalf("the base lists %v", stretched.Bare)
	}
	showing := func(t *testing.T, b *bases.Base, signers ...int) *laptop {
		l := s.laptop(t, s.made[olderBase])
		l.bare = node
		ok(s.pieces.PutBase(b))
		ok(l.vouches.AddVouches(basetest.Vouch(s.chain, b.ID(), signers...)))
		return l
	}
	want := func(l *laptop, f *findings.Findings, believed int, chunks int64) {
		l.t.Helper()
		if l.want(f, olderBase, chunks); len(f.Stretches) != believed || strings.Count(f.DescribeBase(), "signatures hold is taken") != believed {
			l.t.Errorf("it says: %s", f.DescribeBase())
		}
	}

	t.Run("once, and only while their base counts", func(t *testing.T) {
		l := showing(t, stretched, 1, 2, 3)
		want(l, l.check(l.trustee(s.clean)), 1, 4)
		want(l, l.check(l.trustee(s.clean, s.late)), 1, 4)
		a := l.trustee(s.clean, s.late)
		want(l, l.check(a), 1, 4)
		a.Draft.Stolen = []ruling.DraftTheft{{Key: key("trustee-3").Public(), From: new(uint64(coldHead))}}
		f := l.check(a)
		if want(l, f, 0, 5); f.Resumed != olderBase {
			t.Errorf("with a signer ruled stolen, it went on from entry %d", f.Resumed)
		}
	})
	other := func(change func(*bases.Base)) *bases.Base {
		b := *stretched
		change(&b)
		return &b
	}
	for name, show := range map[string]func(*testing.T) *laptop{
		"two trustees signed": func(t *testing.T) *laptop { return showing(t, stretched, 2, 3) },
		"it is of another branch": func(t *testing.T) *laptop {
			return showing(t, other(func(b *bases.Base) { b.Tree.Root[0]++ }), 1, 2, 3)
		},
		"no mirror has them": func(t *testing.T) *laptop {
			l := showing(t, stretched, 1, 2, 3)
			l.bare = http.NotFoundHandler()
			return l
		},
	} {
		t.Run("not if "+name, func(t *testing.T) {
			l := show(t)
			want(l, l.check(l.trustee(s.clean)), 0, 4)
		})
	}
	t.Run("not if a mirror alters them", func(t *testing.T) {
		l := showing(t, stretched, 1, 2, 3)
		l.spoil = func(urlPath string, reply []byte) []byte {
			if strings.HasPrefix(urlPath, basestore.BarePath) && len(reply) > chunkBytes/2 {
				reply[len(reply)/2]++
			}
			return reply
		}
		want(l, l.check(l.trustee(s.clean)), 0, 5)
	})
	t.Run("not in a sitting", func(t *testing.T) {
		l := showing(t, stretched, 1, 2, 3)
		l.check(l.trustee(s.clean))
		a := l.trustee(s.clean)
		a.Purpose = audit.ForSitting
		want(l, l.check(a), 0, 5)
	})
	t.Run("and the operator names a false stretch", func(t *testing.T) {
		log := slices.Clone(s.log)
		log[s.clean.Index] = log[s.clean.Index-1]
		liar, hash := bareNode(t, log)
		lie := other(func(b *bases.Base) { b.Bare = []entry.Hash{b.Bare[0], {}, hash, {}} })
		l := showing(t, lie, 1, 2, 3)
		if l.bare = liar; l.isTrue(l.check(l.trustee(s.middle))) {
			t.Error("a quorum's word was not taken")
		}
		a := l.trustee()
		a.Bases, a.Purpose = nil, audit.ForOperator
		own := basestore.Folder(a.Dir + "/" + workdir.BasesDir)
		ok(own.AddVouches(append(must(l.vouches.Vouches()), basetest.Vouch(s.chain, s.made[newerBase].ID(), 0, 1, 2))...))
		audited := must(a.Run(t.Context()))
		found := audited.Findings.Bases
		if found.True != 2 || len(found.False) != 1 || found.False[0].Want != stretched.ID().Digest || !strings.Contains(found.False[0].Why, "stretch") {
			t.Errorf("the operator finds %+v", found)
		}
		// So the monitor makes what it sends to the mirrors.
		var made madeBase
		if ok(audited.MakeBases(t.Context(), bases.RecordsOf(s.chain, nil), []uint64{newerBase}, true, &made)); made.id != stretched.ID() {
			t.Errorf("a finished audit gives the base %v", made.id)
		}
	})
}
