package recovery_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/notice"
)

// The index of verdicts knows a holder by the first half of its id, and an intruder can name any id.
func TestLookalikeIDsCostNoHolderItsNotice(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for _, junk := range []struct{ ids, copies int }{{ids: 20, copies: 1}, {ids: 1, copies: 10_001}} {
		t.Run(fmt.Sprint(junk), func(t *testing.T) {
			s, in, replica := breakIn(t)
			certified := func() *certificate.Certificate {
				return must(certificate.Parse(must(os.ReadFile(s.file("certificate")))))
			}
			context, random := certified().Records[0].Context(), rand.NewChaCha8([32]byte{1})
			parties := []entry.HolderID{s.Probe.Holder, entry.Pool}
			for i := range junk.ids {
				id := parties[i%2]
				must(random.Read(id[16:]))
				change := s.forged(context, &entry.SetFields{Holder: id, Fields: entry.Fields{}.With("name", "junk")})
				s.check(in.Raw(slices.Repeat([][]byte{change}, junk.copies)...))
			}
			theft := in.Size()
			s.check(in.Raw(s.forged(context, s.theft())))
			s.save(in)
			s.options = s.attempt("second", append(s.options.Sources.Locations, replica)...)
			s.recover()

			files, entries := map[entry.HolderID]notice.File{}, 0
			s.check(must(notices.Open(s.Context(), s.options.Dir, certified(), nil)).Write(s.Context(), func(l *notices.Letter) error {
				var f notice.File
				err := json.Unmarshal(l.File, &f)
				files[l.Holder], entries = f, entries+len(f.Entries)
				return err
			}))
			if most := 2 * (junk.ids*junk.copies + 1); entries > most {
				t.Errorf("the notices prove %d entries, want at most %d", entries, most)
			}
			for _, id := range parties {
				f := files[id]
				n := must(notice.Verify(s.chain, must(f.Marshal())))
				if len(n.Undone) != 1 || !tellsOf(n, theft) || junk.copies == 1 && !n.Complete {
					t.Errorf("%s is told of %d changes, complete: %t; want only the theft", id.Short(), len(n.Undone), n.Complete)
				}
				for i, left := range f.Entries {
					short := f
					short.Entries = slices.Delete(slices.Clone(f.Entries), i, i+1)
					if _, err := notice.Verify(s.chain, must(short.Marshal())); err == nil {
						t.Errorf("the notice of %s verifies without entry %d", id.Short(), left.Index)
					}
				}
			}
		})
	}
}
