package documents

import (
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
)

func TestNoSourceIsBlamedForAQuarantinedDocumentThatIsNowhere(t *testing.T) {
	d, f := lacking(2), new(findings.Findings)
	f.Sources = []findings.Source{{Name: "mirror"}}
	for i := range d.found.Missing {
		d.found.Missing[i].BadIn = []string{"mirror"}
		d.tally.Bad["mirror"]++
	}
	f.Quarantine = make([]findings.Change, 1) // entry 0
	for range 2 {
		if d.Report(f, nil); f.DocumentsMissing != 2 || f.Sources[0].BadDocuments != 1 {
			t.Errorf("%d are missing, and the source is blamed for %d", f.DocumentsMissing, f.Sources[0].BadDocuments)
		}
	}
}

func TestNoSourceIsBlamedForAQuarantinedDocumentThatIsNotListed(t *testing.T) {
	for name, unread := range map[string]bool{"another source is unread": true, "the list is full": false} {
		d, f := lacking(maxDocuments+1), new(findings.Findings)
		f.Sources = []findings.Source{{Name: "mirror"}}
		last := &d.found.Missing[maxDocuments]
		last.BadIn, last.Unread, d.tally.Bad["mirror"] = []string{"mirror"}, unread, 1
		if d.Report(f, nil); f.Sources[0].BadDocuments != 1 {
			t.Errorf("%s: the source is blamed for %d, though the entry stands", name, f.Sources[0].BadDocuments)
		}
		f.Quarantine = make([]findings.Change, 1)
		f.Quarantine[0].Index = last.Index
		if d.Report(f, nil); f.Sources[0].BadDocuments != 0 {
			t.Errorf("%s: the source is blamed for %d", name, f.Sources[0].BadDocuments)
		}
	}
}
