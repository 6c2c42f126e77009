package operators

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var (
	quiet         = slog.New(slog.DiscardHandler)
	stolen, fresh = trusttest.Key("retired").Public(), trusttest.Key("fresh").Public()
)

// history returns the chains after a founding, an upkeep, a recovery and another upkeep. The recovery names these operators.
func history(t *testing.T, named ...sig.PublicKey) []*trust.Chain {
	chains := []*trust.Chain{trusttest.Found(t, trusttest.Founding(1, 1, 1))}
	for _, kind := range []trust.Kind{trust.Upkeep, trust.Recovery, trust.Upkeep} {
		last := chains[len(chains)-1]
		r := trusttest.Recovery(last.Current(), trusttest.NewLog(10, 10).Tree(10))
		r.Pool = last.Epoch(1).Record.Pool
		if kind == trust.Upkeep {
			r.Kind, r.Pool, r.StateRoot = kind, entry.Setup{}, trust.Hash{}
		} else {
			r.V2, r.Operators = r.V2 || len(named) > 0, named
		}
		chains = append(chains, trusttest.Extend(t, last, r))
	}
	return chains
}

func TestKeyCountsFromItsEpochUntilTheNextRecovery(t *testing.T) {
	t.Parallel()
	chains := history(t)
	for epoch, want := range map[uint64]string{1: "yy--", 2: "-y--", 3: "--yy", 4: "---y", 99: "----"} {
		s := Open(t.TempDir(), []Grant{{fresh, epoch}}, chains[0], quiet)
		for i, chain := range chains {
			if s.Has(chain, fresh) != (want[i] == 'y') || s.Has(chain, stolen) {
				t.Errorf("a key of epoch %d, in epoch %d: want %c", epoch, i+1, want[i])
			}
		}
	}
}

func TestRetiredKeyDoesNotPassForANewOne(t *testing.T) {
	t.Parallel()
	chains, dir := history(t), t.TempDir()
	both, now := []Grant{{Key: stolen}, {Key: fresh}}, chains[2]
	Open(dir, both[:1], chains[0], quiet)
	Open(dir, nil, now, quiet) // It is left out for one start.
	if s := Open(dir, both, now, quiet); s.Has(now, stolen) || !s.Has(now, fresh) {
		t.Fatalf("the keys have the epochs %v", s)
	}
	path := filepath.Join(dir, File)
	whole, _ := os.ReadFile(path)
	line := Grant{stolen, 1}.String() + "\n"
	for _, damaged := range []string{"", stamp, strings.Replace(string(whole), line, "", 1), strings.Replace(string(whole), "@1", "@3", 1)} {
		if err := os.WriteFile(path, []byte(damaged), 0o644); err != nil {
			t.Fatal(err)
		}
		if Open(dir, both, now, quiet).Has(now, stolen) {
			t.Errorf("it counts again after %q", damaged)
		}
	}
}

func TestMistypedEpochIsReportedAndNotRemembered(t *testing.T) {
	t.Parallel()
	chains, dir := history(t), t.TempDir()
	var log strings.Builder
	Open(dir, []Grant{{stolen, 3}}, chains[0], slog.New(slog.NewTextHandler(&log, nil)))
	if !strings.Contains(log.String(), "only from epoch 3") {
		t.Errorf("the node logs %q", log.String())
	}
	s := Open(dir, []Grant{{Key: stolen}}, chains[0], quiet)
	if !s.Has(chains[0], stolen) || s.Has(chains[2], stolen) {
		t.Errorf("with the typing error removed, the key has epoch %d", s[stolen])
	}
}

func TestRecordTellsANewNodeWhichBareKeyIsNew(t *testing.T) {
	t.Parallel()
	chains, both := history(t, fresh), []Grant{{Key: stolen}, {Key: fresh}}
	for _, known := range chains {
		s := Open(t.TempDir(), both, known, quiet)
		for _, now := range chains[2:] {
			if s.Has(now, stolen) || !s.Has(now, fresh) {
				t.Errorf("started in epoch %d, the keys have the epochs %v", known.Current().Number, s)
			}
		}
	}
	now := chains[3]
	if Open(t.TempDir(), nil, now, quiet).Has(now, fresh) {
		t.Error("the record gave powers to a key that the node was not given")
	}
	next := trusttest.Extend(t, now, func() *trust.Record {
		r := trusttest.Recovery(now.Current(), now.Current().Record.Head)
		r.Pool = now.Registrars()
		return r
	}())
	if Open(t.TempDir(), both, now, quiet).Has(next, fresh) {
		t.Error("a named key outlives the next recovery")
	}
}

func FuzzParse(f *testing.F) {
	for _, epoch := range []string{"", "@", "@0", "@2", "@-1", "@02", "@2@3"} {
		f.Add(fresh.String() + epoch)
	}
	f.Fuzz(func(t *testing.T, text string) {
		g, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(g.String()); err != nil || again != g || strings.Contains(text, "@") != (g.Epoch != 0) {
			t.Fatalf("%q gives %v, and then %v: %v", text, g, again, err)
		}
	})
}
