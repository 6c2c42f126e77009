package baselist

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

var log = tt.NewLog(600, 600)

func TestARecordIsOfVersion3OnlyForAGainAndWithReaders(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	vouches := slices.Concat(tt.Vouch(chain, 10, 0, 1, 2), tt.Vouch(chain, 20, 0, 1, 2))
	readers := digestOfCosigners(&chain.Current().Config)
	for name, c := range map[string]struct {
		plan           Plan
		edit           func(*trust.Record)
		version, bases int
	}{
		"no sitting":           {Plan{Readers: readers}, nil, 2, 0},
		"a sitting":            {Plan{Readers: readers, Vouches: vouches}, nil, 3, 2},
		"old cosigners":        {Plan{Vouches: vouches}, nil, 2, 0},
		"asked for":            {Plan{Readers: readers, NewestRecord: true}, nil, 3, 0},
		"one is dropped":       {Plan{Readers: readers, Vouches: vouches, Drop: Drop{tt.Base(20).Digest.String()}}, nil, 3, 1},
		"one with a later one": {Plan{Readers: readers, Vouches: vouches, Drop: Drop{tt.Base(10).Digest.String()}, NewestRecord: true}, nil, 3, 0},
		"all are dropped":      {Plan{Readers: readers, Vouches: vouches, Drop: Drop{dropAll}}, nil, 2, 0},
		"all are reached":      {Plan{Readers: readers, Vouches: vouches}, func(r *trust.Record) { r.Ruling.Void = []rules.Void{{Index: 3}} }, 2, 0},
		"an unasked roster":    {Plan{Readers: readers, Vouches: vouches}, func(r *trust.Record) { r.Config.Mirrors = tt.Group("other", 1, 1) }, 2, 0},
	} {
		r := tt.Recovery(chain.Current(), log.Tree(30))
		if c.edit != nil {
			c.edit(r)
		}
		if err := c.plan.Fill(chain, r, log, nil); err != nil || r.Version() != c.version || len(r.Bases) != c.bases {
			t.Errorf("%s: version %d with %d bases: %v", name, r.Version(), len(r.Bases), err)
		}
		// Whatever was lost or never asked, the record after one of version 3 is of that version, and carries its list on.
		next := tt.Extend(t, chain, r)
		after := tt.Recovery(next.Current(), log.Tree(40))
		if err := new(Plan).Fill(next, after, log, nil); err != nil || after.Version() != c.version || !reflect.DeepEqual(after.Bases, r.Bases) {
			t.Errorf("%s: the next is of version %d, with %v: %v", name, after.Version(), after.Bases, err)
		}
	}
}

func TestAnUnfitBaseCrowdsOutNoOtherFromTheThinnedList(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	p := Plan{Readers: digestOfCosigners(&chain.Current().Config)}
	for _, size := range []uint64{64, 65, 66, 600} {
		p.Vouches = append(p.Vouches, tt.Vouch(chain, size, 0, 1, 2)...)
	}
	r := tt.Recovery(chain.Current(), log.Tree(600))
	if err := p.Fill(chain, r, log, func(b trust.BaseID) bool { return b.Size == 64 }); err != nil || chain.CheckBases(r) != nil {
		t.Fatal(err, chain.CheckBases(r))
	}
	if len(r.Bases) != 2 || r.Bases[0].Size != 65 || r.Bases[1].Size != 600 {
		t.Errorf("it lists %v", r.Bases)
	}
}

func TestAMistypedDropIsRefused(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	digest := tt.Base(10).Digest.String()
	for values, isGood := range map[string]bool{
		digest: true, "all": true, "none": true, digest + " all": true,
		"10": false, digest[:16]: false, "none all": false, tt.Base(11).Digest.String(): false,
	} {
		drop, err := ParseDrop(strings.Fields(values))
		if err == nil {
			err = (&Plan{Drop: drop, Vouches: tt.Vouch(chain, 10, 0, 1, 2)}).CheckDrop(chain)
		}
		if (err == nil) != isGood {
			t.Errorf("%s: %v", values, err)
		}
	}
}

func TestAPlanIsReadBackWholeOrRefused(t *testing.T) {
	chain, dir := tt.Found(t, tt.Escrowing(4, 3)), t.TempDir()
	p := Plan{Drop: Drop{dropAll}, NewestRecord: true, Vouches: tt.Vouch(chain, 10, 0), Readers: trust.Hash{1}}
	if err := p.Save(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := Open(dir, nil); err != nil || !reflect.DeepEqual(got, p) {
		t.Fatal(got, err)
	}
	file, _ := os.ReadFile(filepath.Join(dir, File))
	if err := os.WriteFile(filepath.Join(dir, File), []byte(strings.Replace(string(file), dropAll, "alm", 1)), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, nil); err == nil || !strings.Contains(err.Error(), "--drop-base again") {
		t.Errorf("a damaged plan: %v", err)
	}
}
