package exporter

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestARouteThatLacksADemandedKeyIsNotExportedBeforeTheTrusteesHaveRuled(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(&entry.AddContact{Holder: r.bob, Contact: entry.Contact{Key: key("second"), Roles: entry.RoleEdit}}, "bob")
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.Fields{}.With("routing-threshold", "2")}, "bob", "second")
	dir := t.TempDir()
	export := func() error {
		log := r.open()
		r.check(log.Resume(dir))
		_, _, err := log.Export(t.Context(), everything)
		r.check(err, log.Save(dir))
		return log.CheckRegular()
	}
	r.check(export())
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindHolding, "10.1.1.0/24", map[string]string{"route-as64666": "max-length 24"}), "second")
	for range 2 { // and from progress that is past it
		if err := export(); err == nil || !strings.Contains(err.Error(), "irregular") {
			t.Errorf("got %v", err)
		}
	}
	r.recover(rules.Ruling{})
	r.check(export())
	if routes := r.export("vrp", everything); !strings.Contains(routes, "64666") {
		t.Errorf("the trustees kept the route, and the export has\n%s", routes)
	}
}
