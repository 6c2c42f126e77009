package sitting

import (
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestASittingDisputesNoBaseForItsVersion(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	plain := basetest.Make(t, basestore.Folder(t.TempDir()), bases.ChunkSize, 0)
	stretched, lie := *plain, *plain
	stretched.Bare, lie.Bare = []entry.Hash{{1}}, []entry.Hash{{2}}
	for name, c := range map[string]struct {
		known    []*trust.Vouch
		signs    *bases.Base
		disputes int
	}{
		"a colleague signed version 1": {[]*trust.Vouch{basetest.Vouch(chain, plain.ID(), 1)}, &stretched, 0},
		"a quorum did":                 {[]*trust.Vouch{basetest.Vouch(chain, plain.ID(), 1, 2, 3), basetest.Vouch(chain, stretched.ID(), 0)}, plain, 0},
		"one signed another stretch":   {[]*trust.Vouch{basetest.Vouch(chain, lie.ID(), 1)}, &stretched, 1},
	} {
		d, err := openDesk(&audit.Auditor{Setup: audit.Setup{Chain: chain, Dir: t.TempDir()}}, chain.Current().Record)
		if err != nil {
			t.Fatal(err)
		}
		if d.makeRoom(c.known, nil); d.Made(&stretched) != nil {
			t.Fatal("the base was not stored")
		}
		vouches, _ := d.finish([]uint64{plain.Tree.Size})
		disputes := (&Sitting{Vouches: vouches, alike: d.alike}).Disputes(chain, c.known)
		if len(vouches) != 1 || vouches[0].Base != c.signs.ID() || len(disputes) != c.disputes {
			t.Errorf("%s: it signs %v, and disputes %v", name, vouches, disputes)
		}
	}
}
