package filter

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestAWatchFromTheStartLearnsAnImportedDemand(t *testing.T) {
	f := &Filter{Holder: entry.ImportedHolder("imported"), Contacts: Unborn()}
	var manifest entry.Manifest
	logtest.Must(t, manifest.Add(entry.Imported{What: entry.ImportHolder, Holder: f.Holder, Fields: entry.Fields{}.With("routing-threshold", "2")}))
	_, chunks := manifest.Finish()
	if sieve := NewSieve(f); sieve.Keeps(new(sieve.Describer().Describe(chunks[0]))) {
		f.Pass(f.Look(nil, Read(1, chunks[0])))
	}
	if f.Contacts.Demand.Need != 2 {
		t.Errorf("it takes the demand to be %d", f.Contacts.Demand.Need)
	}
}
