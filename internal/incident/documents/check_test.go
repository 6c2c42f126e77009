package documents

import (
	"context"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
)

// lacking is a check that found none of n documents, those of changes 0 to n-1.
func lacking(n int) *Check {
	keys := make([]document.Key, n)
	for i := range keys {
		keys[i].Index = uint64(i)
	}
	d := NewCheck(new(provenlog.Copies), nil, uint64(n))
	d.check(context.Background(), &wanted{span: d.fresh, keys: keys}, false)
	return d
}

func TestErasedDocumentsAreNotMissingHoweverLongTheList(t *testing.T) {
	erased := make([]findings.Document, maxDocuments+1)
	for i := range erased {
		erased[i].Index = uint64(i)
	}
	d := lacking(len(erased) + 1)
	f := new(findings.Findings)
	if d.Report(f, erased); len(f.Documents.Missing) != 1 || f.DocumentsMissing != 1 {
		t.Errorf("one is missing, but %d are listed and %d counted", len(f.Documents.Missing), f.DocumentsMissing)
	}
	if d.Report(f, nil); len(f.Documents.Missing) != maxDocuments || f.DocumentsMissing != maxDocuments+2 {
		t.Errorf("with none erased, %d are listed and %d counted", len(f.Documents.Missing), f.DocumentsMissing)
	}
}

func TestADocumentOnceMissedIsAlwaysLookedForAgain(t *testing.T) {
	docs, tally := lacking(maxDocuments + 1).Progress()
	// The second run stops before it has looked, and the third must still do so.
	for run := 2; run <= 3; run++ {
		d := NewCheck(new(provenlog.Copies), nil, maxDocuments+1)
		d.Resume(docs, tally, maxDocuments+1)
		if len(d.putOff) != 1 || len(d.putOff[0].keys) != maxDocuments+1 || d.found.Checked != 0 {
			t.Fatalf("run %d does not look for all %d again", run, maxDocuments+1)
		}
		docs, tally = d.Progress()
	}
}

func TestAnAuditResumesWithMoreMissingDocumentsThanItRemembers(t *testing.T) {
	const count = maxMissing + 1
	first, f := lacking(count), new(findings.Findings)
	if first.Report(f, nil); f.DocumentsMissing != count || f.Documents.Checked != count || f.DocumentsPending {
		t.Errorf("%d of %d are missing (pending: %t), want all %d", f.DocumentsMissing, f.Documents.Checked, f.DocumentsPending, count)
	}
	docs, tally := first.Progress()
	if tally.MoreMissing != 0 || docs.Checked != 0 || !slices.Equal(tally.Again, []stitch.Span{{End: count}}) {
		t.Fatalf("the progress counts %d checked, with %+v", docs.Checked, tally)
	}
	second := NewCheck(new(provenlog.Copies), nil, count)
	if second.Resume(docs, tally, count); len(second.putOff) != 1 || second.putOff[0].span != tally.Again[0] {
		t.Errorf("the next run does not check those entries again")
	}
}

func TestErasedDocumentsAreNotMissingPastWhatACheckRemembers(t *testing.T) {
	testenv.Slow(t)
	const count = maxMissing + 1
	keys := make([]document.Key, count)
	for i := range keys {
		keys[i].Index = uint64(i)
	}
	d := NewCheck(new(provenlog.Copies), nil, count)
	d.start(&wanted{span: d.fresh, keys: keys}) // beside the replay, when no erasure is known yet
	d.Wait()
	f := new(findings.Findings)
	d.Report(f, []findings.Document{{Index: 3}, {Index: 5}})
	if err := d.Finish(t.Context(), f, provenlog.NewLog(new(stitch.Tree), nil)); err != nil || f.DocumentsMissing != count-2 {
		t.Errorf("%d are missing, want %d: %v", f.DocumentsMissing, count-2, err)
	}
}

func TestALaterErasureIsNotMissingPastWhatACheckRemembers(t *testing.T) {
	testenv.Slow(t)
	const count = maxMissing + 2
	keys := make([]document.Key, count)
	for i := range keys {
		keys[i].Index = uint64(i)
	}
	d, f := NewCheck(new(provenlog.Copies), nil, count), new(findings.Findings)
	for _, span := range segmentsOf(count) {
		w := &wanted{span: span, keys: keys[span.First:span.End]}
		d.remember(w)
		d.check(t.Context(), w, false)
	}
	if mayBeAbsent := d.mayBeAbsent(f); !mayBeAbsent(keys[count-1]) {
		t.Fatal("no erasure of the last document is looked for")
	}
	d.excuse(t.Context(), f, nil, []findings.Document{{Index: 3}, {Index: count - 1}})
	if _, tally := d.Progress(); f.DocumentsMissing != count-2 || f.Documents.Checked != count || f.DocumentsPending || len(tally.Again) != 1 {
		t.Errorf("%d of %d are missing, want %d, and the next run checks %v", f.DocumentsMissing, f.Documents.Checked, count-2, tally.Again)
	}
}
