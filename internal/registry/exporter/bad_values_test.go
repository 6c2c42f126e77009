package exporter

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
)

func TestNeitherImportNorReconcileTakesABadValueInSilence(t *testing.T) {
	const dump = "inetnum: 10.0.0.0/25\nnetname: NET\ncountry: KE\n"
	later := strings.ReplaceAll(dump, "KE", "UK")
	imported, reconciled := newCustodial(t, twoAlike, later), newCustodial(t, twoAlike, dump)
	for name, options := range map[string]importer.Options{"import": {}, "reconcile": {Stored: func([]entry.Imported) importer.StoredSets { return nil }}} {
		if _, err := options.Load(saved(t, twoAlike, later)...); err == nil || !strings.Contains(err.Error(), "--accept-loss bad-values") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	reconciled.take(reconciled.plan(twoAlike, later).Steps)
	for want, r := range map[string]*registry{"\ncountry:        UK\n": imported, "\nremarks:        country: UK\n": reconciled} {
		if got := r.export("rpsl", everything); !strings.Contains(got, want) {
			t.Errorf("with consent, want %q in\n%s", want, got)
		}
	}
}
