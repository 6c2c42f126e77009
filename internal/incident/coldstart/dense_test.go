package coldstart

import (
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
	"meridian.example/cadastre/trust"
)

func TestOnlyThePiecesWithoutADenseFormComeAsStored(t *testing.T) {
	s, pieces := newStock(5)
	sent, id := new(dense.Survey).Prelude(), trust.BaseID{Size: 1}
	prelude, err := dense.ReadPrelude(sent)
	logtest.Must(t, err)
	var forms []densewire.Form
	for _, p := range pieces[:3] {
		plain, _ := basestore.Unpack(p, s[p.Hash.String()])
		coded, err := prelude.EncodePiece(plain)
		logtest.Must(t, err)
		forms = append(forms, densewire.Form{Plain: p.Hash, Prelude: densewire.FileOf(sent), Coded: densewire.FileOf(coded)})
		s[densewire.FileOf(coded).Name()] = coded
	}
	s[densewire.FileOf(sent).Name()], s[densewire.ListOfBase(id)] = sent, densewire.MarshalList(forms)
	synctest.Test(t, func(t *testing.T) {
		var asStored atomic.Int64
		serve := func(w http.ResponseWriter, r *http.Request) {
			if path.Dir(r.URL.Path)+"/" == basestore.PiecesPath {
				asStored.Add(1)
			}
			s.honest(w, r)
		}
		own := basestore.Folder(filepath.Join(t.TempDir(), "bases"))
		d := over(t, fetchtest.New(linkSpeed), own, serve, serve)
		d.preferDense(id)
		logtest.Must(t, d.all(t.Context(), slices.Clone(pieces), nil))
		for _, p := range pieces {
			_, err := own.Piece(p)
			logtest.Must(t, err)
		}
		if asStored.Load() != 2 {
			t.Errorf("%d pieces were fetched as they are stored, and 2 have no dense form", asStored.Load())
		}
	})
}
