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
