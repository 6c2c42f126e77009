package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A keeper is the holder that stands for the old database. It has what the founding and the earlier runs were given.
// It is zero in a registry that has none.
type keeper struct {
	id     entry.HolderID
	stored map[string]string
	kept   importer.Given
}

func findKeeper(s *state.State) keeper {
	for _, id := range s.HoldersByHandle(fields.OldDatabaseHandle) {
		if holder, _ := s.Holder(id); holder.OtherRegistry() == fields.OldDatabase {
			return keeper{id, holder.Fields.Map(), importer.ReadGiven(holder.Fields.Get)}
		}
	}
	return keeper{}
}

// forgotten returns the fields that were omitted before, and that this run would make public.
func (k keeper) forgotten(files *importer.Result, now importer.Given) []string {
	return slices.DeleteFunc(without(k.kept.Omitted, now.Omitted), func(name string) bool {
		return !slices.ContainsFunc(files.Report.Public, func(f fields.PublicField) bool { return f.Name == name })
	})
}

// dropped returns the sources that were followed before, and that this run leaves out. If
// the registry has not kept their names, it is those that have an object which the plan so far ends.
func (k keeper) dropped(t *trial, files *importer.Result, d *dump) []string {
	wasFollowed := func(o importer.Foreign) bool { return slices.Contains(k.kept.Sources, o.Source) }
	if len(k.kept.Sources) == 0 && len(files.Foreign) > 0 {
		ended := t.endedSets(d)
		wasFollowed = func(o importer.Foreign) bool {
			return ended[o.Set] || o.Set == "" && hasRouting(t.before, o.LeftOut) && !hasRouting(t, o.LeftOut)
		}
	}
	dropped := map[string]bool{}
	for _, o := range files.Foreign {
		if !dropped[o.Source] && wasFollowed(o) {
			dropped[o.Source] = true
		}
	}
	return slices.Sorted(maps.Keys(dropped))
}

// hasRouting reports whether a state has the route or the domain that an object stands for.
func hasRouting(s rules.Reader, o importer.LeftOut) bool {
	name := inforce.Name(o.Numbers)
	cell, _ := wholeOf(name, s.Record(name))
	for field, value := range cell.Fields.Map() {
		if value != "" && standsFor(o, field) {
			return true
		}
	}
	return false
}

// standsFor reports whether a field at an object's numbers may have come from it.
func standsFor(o importer.LeftOut, field string) bool {
	class, _ := routes.ClassOfField(o.Numbers.Family, field)
	return o.Field == field || o.Field == "" && o.Class == class
}

// endedSets has the full and the short names of the registry's sets that the dump lacks.
func (t *trial) endedSets(d *dump) map[string]bool {
	ended := map[string]bool{}
	for _, name := range inforce.Sets(t.before, number.ASN.All()) {
		if _, stays := d.sets[name]; !stays {
			ended[name], ended[routes.ShortName(name)] = true, true
		}
	}
	return ended
}

// CheckSources refuses to leave out a source that the registry follows. A forgotten flag would end all of its
// routes, and so would a network of another source, after which the dump no longer shows which is the registry's.
func (p *Plan) CheckSources() error {
	if len(p.dropped) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since the registry has followed routes, domains or sets of %s, and this run would leave them out. "+
		"Add --own-source %[1]s; or, to withdraw them, give --accept-loss %s", strings.Join(p.dropped, ","), LossSource)
}

// record has the registry keep what this run was given, before all other steps. A run with no others keeps only what the operator
// has decided anew, so that the registry's own export calls for no change.
// If the founding made no keeper, its enrolment waits for a run with the registrar's key.
func (k keeper) record(h *holders, now importer.Given, named []string) {
	t, last := h.t, len(h.t.steps)
	// No plan is sent until the operator has confirmed what it forgets or drops.
	next := importer.Given{
		Ages:    t.plan.age.next(),
		Omitted: union(without(k.kept.Omitted, t.plan.forgotten), now.Omitted),
		Sources: union(without(k.kept.Sources, t.plan.dropped), now.Sources),
	}
	if t.plan.onlyRecords = last == 0; t.plan.onlyRecords {
		next.Omitted, next.Sources = union(k.kept.Omitted, now.Omitted), k.kept.Sources
		if len(without(named, k.kept.Sources)) > 0 {
			next.Sources = union(k.kept.Sources, now.Sources)
		}
		if t.plan.age.unmatched == "" {
			next.Ages = k.kept.Ages
		}
	}
	edits := difference(k.kept.Fields(), next.Fields())
	switch {
	case len(edits) == 0:
		return
	case k.id.IsZero():
		_, _ = t.try(h.enrolment(next.Holder())) // the checks go by the state until this is saved
	default:
		t.do(&entry.SetFields{Holder: k.id, Fields: entry.NewFields(edits)})
	}
	t.steps = slices.Concat(t.steps[last:], t.steps[:last])
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
