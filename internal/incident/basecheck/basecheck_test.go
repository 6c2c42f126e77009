package basecheck

import (
	"crypto/sha256"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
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
