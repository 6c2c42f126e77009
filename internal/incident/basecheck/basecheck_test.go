package basecheck

import (
	"crypto/sha256"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

type head struct{}

func (head) Size() uint64                          { return 1000 }
func (head) RootAt(uint64) (checkpoint.Hash, bool) { return checkpoint.Hash{}, true }

func TestABaseOfALaterVersionIsNotCalledFalse(t *testing.T) {
	chain, dir := tt.Found(t, tt.Escrowing(4, 3)), t.TempDir()
	folder := basestore.Folder(filepath.Join(dir, workdir.BasesDir))
	made := basetest.Make(t, folder, 100, 0)
	text := []byte(strings.Replace(string(made.Text()), "base v1", "base v9", 1))
	later := trust.BaseID{Size: made.Tree.Size, Digest: sha256.Sum256(text)}
	err := errors.Join(
		os.WriteFile(filepath.Join(string(folder), "descriptions", later.Digest.String()), text, 0o644),
		folder.AddVouches(basetest.Vouch(chain, later, 0, 1, 2)))

	var said strings.Builder
	c := &Check{Chain: chain, Head: head{}, End: math.MaxUint64, Finder: NewFinder(chain, dir, provenlog.Sources{}), Log: progress.New(&said)}
	if err = errors.Join(err, c.note(made)); err != nil {
		t.Fatal(err)
	}
	if found := c.Outcome(t.Context()); len(found.False) > 0 || found.Uncompared != 1 || !strings.Contains(said.String(), "upgrade") {
		t.Errorf("it finds %+v, and says %q", found, said.String())
	}
}

// A holedHead lacks the entries from 300 to 400.
type holedHead struct{ head }

func (holedHead) RootAt(size uint64) (checkpoint.Hash, bool) {
	return checkpoint.Hash{}, size <= 300 || size >= 400
}

func TestADecoyAmongLostEntriesHidesNoOtherBase(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	entries := append(entry.EpochParts(chain.Current().Record.Marshal()), slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, 1000)...)
	log := replay.Log{Size: 1000, Epochs: chain.Effects(), NewReader: replay.ReaderOf(0, entries)}
	for name, c := range map[string]struct {
		sizes []uint64
		inUse *rules.Ruling
		want  []uint64
	}{
		"in an audit":    {[]uint64{350, 500, 600}, nil, []uint64{500, 600}},
		"before a fence": {[]uint64{200, 350}, new(rules.Ruling), []uint64{200}},
	} {
		check := &Check{Chain: chain, Head: holedHead{}, End: math.MaxUint64, InUse: c.inUse, Finder: NewFinder(chain, "", provenlog.Sources{})}
		for _, size := range c.sizes {
			check.Finder.Add(tt.Vouch(chain, size, 0, 1, 2))
		}
		if err := check.MakeRest(t.Context(), log, replay.Options{}); err != nil {
			t.Fatal(err)
		}
		found := check.Outcome(t.Context())
		var named []uint64
		for i, b := range found.False {
			named = append(named, b.Size)
			if blames := strings.Contains(b.WayOn(), "stolen"); blames != (i == 0) {
				t.Errorf("%s, of the base at %d: %s", name, b.Size, b.WayOn())
			}
		}
		if left := check.Uncompared(); !slices.Equal(named, c.want) || len(left) != 1 || left[0].Size != 350 || !found.MayBeFalse(tt.Base(900)) {
			t.Errorf("%s, it names %v as false, and leaves %v", name, named, left)
		}
	}
}
