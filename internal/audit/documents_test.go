package audit

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
)

// lacking is a check that found none of n documents, those of changes 0 to n-1.
func lacking(n int) *documentCheck {
	keys := make([]document.Key, n)
	for i := range keys {
		keys[i].Index = uint64(i)
	}
	d := newDocumentCheck(new(Copies), nil)
	d.check(0, keys)
	return d
}

func TestErasedDocumentsAreNotMissingHoweverLongTheList(t *testing.T) {
	erased := make([]Document, maxDocuments+1)
	for i := range erased {
		erased[i].Index = uint64(i)
	}
	d := lacking(len(erased) + 1)
	if docs, tally := d.settle(erased); len(docs.Missing) != 1 || tally.MoreMissing != 0 {
		t.Errorf("one is missing, but %d are listed and %d more counted", len(docs.Missing), tally.MoreMissing)
	}
	if docs, tally := d.settle(nil); len(docs.Missing) != maxDocuments || tally.MoreMissing != 2 {
		t.Errorf("with none erased, %d are listed and %d more counted", len(docs.Missing), tally.MoreMissing)
	}
}

func TestADocumentOnceMissedIsAlwaysLookedForAgain(t *testing.T) {
	first, second := lacking(maxDocuments+1), newDocumentCheck(new(Copies), nil)
	second.resume(first.found, first.tally)
	wanted := 0
	for _, w := range second.pending {
		wanted += len(w.keys)
	}
	if wanted != maxDocuments+1 {
		t.Errorf("a resumed audit looks for %d of %d", wanted, maxDocuments+1)
	}
	forgetful := saved{Registry: entry.Hash{1}, Tally: lacking(maxMissing + 1).tally}
	if err := forgetful.fits(entry.Hash{2}, nil); err == nil || !strings.Contains(err.Error(), "documents") {
		t.Errorf("progress that forgot a missing document is not set aside for that: %v", err)
	}
}
