package archive

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestDocumentThatRotsOnARunningNodeIsMendedOnceItIsAskedFor(t *testing.T) {
	t.Parallel()
	for reader, read := range map[string]func(*Archive, *Copy, document.Key){
		"the node": func(a *Archive, _ *Copy, k document.Key) { _, _ = a.Document(k) },
		"a round": func(a *Archive, _ *Copy, k document.Key) {
			_ = a.GatherDocuments(t.Context(), []document.Key{k}, func(document.Key, []byte) {})
		},
		"a peer": func(_ *Archive, c *Copy, k document.Key) { _, _ = c.Document(k) },
		"a short scan": func(_ *Archive, c *Copy, _ document.Key) {
			_ = c.ScanDocuments(0, 20, func(document.Key, []byte) {})
		},
		"a long scan": func(_ *Archive, c *Copy, _ document.Key) {
			_ = c.ScanDocuments(0, segment.Size, func(document.Key, []byte) {})
		},
	} {
		for part, offset := range map[string]int{"data": 0, "head": -1} {
			t.Run(reader+"/"+part, func(t *testing.T) {
				t.Parallel()
				peer, keys := history(t)
				a, _ := history(t)
				a.SetPeers([]string{serve(t, peer)}, operator)
				served, err := OpenCopy(t.Context(), serve(t, a), operator)
				must(t, err)
				data, err := a.Documents.Get(keys[0])
				must(t, err)
				rotten := false
				maintain(t, a, func() bool {
					if !rotten && a.Complete() {
						rotten = true
						pack := filepath.Join(DocumentDir(a.Dir), document.PackName(0))
						logtest.Damage(t, pack, func(b []byte) []byte { b[bytes.Index(b, data)+offset] ^= 1; return b })
						read(a, served, keys[0])
						if a.Complete() && !holds(a, keys[0]) {
							t.Fatal("the damage was met, and nothing is to be checked")
						}
					}
					return rotten && holds(a, keys[0]) && a.Complete()
				})
			})
		}
	}
}

func TestAskingForADocumentThatNoEntryNamesStartsNoCheck(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	for _, k := range []document.Key{{Index: 10}, {Index: 9, Hash: keys[0].Hash}, {Index: 1 << 40}} {
		if _, err := a.Document(k); err == nil || len(a.progress.some) > 0 {
			t.Errorf("%v: %d checks are due: %v", k, len(a.progress.some), err)
		}
	}
}

func TestRecordThatRotsOnARunningNodeIsMendedWithinADay(t *testing.T) {
	t.Parallel()
	chain, dir := founded(t), t.TempDir()
	must(t, errors.Join(Create(dir), PutRecord(dir, 1, chain.Files()[0])))
	synctest.Test(t, func(t *testing.T) {
		a := open(t, dir, Options{Trust: chain})
		must(t, PutRecord(dir, 1, []byte("rotten")))
		ctx, cancel := context.WithTimeout(t.Context(), checkEvery+time.Minute)
		defer cancel()
		if a.Maintain(ctx); !bytes.Equal(a.Records()[0], chain.Files()[0]) {
			t.Error("it still serves the damaged record")
		}
	})
}
