package exporter

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func delegatedFile(rows ...string) string {
	return fmt.Sprintf("2|example|1|%d|||+0000\nexample|KE|%s\n", len(rows), strings.Join(rows, "\nexample|KE|"))
}

var transitRows = delegatedFile("asn|1|1|20200101|allocated|A", "asn|2|1|20200101|allocated|B", "ipv4|10.0.0.0|1024|20200101|allocated|A")

const transitObjects = `aut-num: AS1
mnt-by: A-MNT

aut-num: AS2
mnt-by: B-MNT

as-set: AS-TRANSIT
members: AS1, AS2
mnt-by: A-MNT # of the set

inetnum: 10.0.0.0/23
netname: CUSTOMER

route: 10.0.0.0/22
origin: AS1
max-length: 24

domain: 0.0.10.in-addr.arpa
nserver: ns.example.net
`

// routing returns the exported routes, domains and sets.
func (r *registry) routing() []string {
	return slices.DeleteFunc(strings.Split(r.objects(), "\n\n"), func(object string) bool {
		class, _, _ := strings.Cut(object, ":")
		return !slices.Contains([]string{"route", "domain", "as-set"}, class)
	})
}

func TestReconcilingKeepsWhatTheDumpStillHas(t *testing.T) {
	for name, c := range map[string]struct {
		old, new, loss string
		refused        int
	}{
		"a maintainer of two holders": {"B-MNT", "B-MNT, A-MNT", "routing", 0},
		"another maintainer":          {"A-MNT # of the set", "B-MNT", "routing", 0},
		"another owner":               {"# of the set", "\nowner-as: AS2", "routing", 1},
		"a new set of its full name":  {"as-set:", "as-set: AS1:AS-TRANSIT\nmembers: AS-TRANSIT\n\nas-set:", "routing", 1},
		"a bad member":                {"AS1, AS2", "AS1, AS2, banana!", "routing", 1},
		"a bad DS record":             {"example.net", "example.net\nds-rdata: 1 8 2 AB", "routing", 1},
		"a bad length":                {"max-length: 24", "max-length: 8", "routing", 1},
		"a bad origin":                {"origin: AS1", "origin: AS1, AS2", "routing", 1},
		"a class that is left out":    {"", "", "as-set", 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, transitRows, transitObjects)
			before := r.routing()
			plan := r.planWith(importer.Options{AcceptLoss: []string{c.loss}}, transitRows, strings.Replace(transitObjects, c.old, c.new, 1))
			r.take(plan.Steps)
			if after := r.routing(); len(before) != 3 || !slices.Equal(after, before) || len(plan.Refused) != c.refused {
				t.Errorf("the registry had %q, and has %q; refused: %q", before, after, plan.Refused)
			}
		})
	}
}

func TestASetDoesNotFollowItsASNumberToABuyer(t *testing.T) {
	r := newCustodial(t, transitRows, transitObjects)
	r.take(r.plan(strings.NewReplacer("asn|1|", "asn|2|", "asn|2|", "asn|1|").Replace(transitRows), strings.Replace(transitObjects, "# of the set", "\norg: A", 1)).Steps)
	if got := r.objects(); !strings.Contains(got, " AS-TRANSIT\nowner-as:       AS2") {
		t.Errorf("the export is\n%s", got)
	}
}

var soldRows = delegatedFile("asn|1|1|20200101|allocated|A", "asn|2|1|20200101|allocated|B", "ipv4|10.0.0.0|256|20210101|allocated|B", "ipv4|10.0.1.0|768|20200101|allocated|A")

func TestAnAssignmentThatIsLeftOutKeepsItsUnsoldPart(t *testing.T) {
	r := newCustodial(t, transitRows, transitObjects)
	plan := r.planWith(importer.Options{AcceptLoss: []string{"routing", "orphans"}}, soldRows, transitObjects)
	r.take(plan.Steps)
	r.wantRows(soldRows)
	if got := r.objects(); !strings.Contains(got, "CUSTOMER") || len(plan.Refused) != 1 {
		t.Errorf("refused: %q; the export is\n%s", plan.Refused, got)
	}
}

func TestATransferCutsNestedAssignments(t *testing.T) {
	r := newCustodial(t, transitRows, "inetnum: 10.0.0.0 - 10.0.2.255\n\ninetnum: 10.0.0.0/23\n")
	r.take(r.plan(soldRows).Steps)
	r.wantRows(soldRows)
}

func TestARecordStaysIfNoLeaderWouldTakeItsSuccessor(t *testing.T) {
	const neighbour = "inetnum: 10.0.0.64/26\n\n"
	r := newCustodial(t, twoAlike, neighbour+"inetnum: 10.0.0.0/26\nnetname: CAFE\n")
	plan := r.plan(twoAlike, neighbour+"inetnum: 10.0.0.0 - 10.0.0.99\nnetname: CAFE\n\ninetnum: 10.0.0.128/25\nnetname: MALL\n")
	r.take(plan.Steps)
	if got := r.objects(); !strings.Contains(got, "CAFE") || !strings.Contains(got, "MALL") || len(plan.Refused) == 0 {
		t.Errorf("refused: %q; the export is\n%s", plan.Refused, got)
	}
}

func TestADumpThatIsCutBetweenAnyTwoObjectsDeletesNothing(t *testing.T) {
	objects := append(strings.Split(strings.TrimSpace(transitObjects), "\n\n"), "organisation: A\norg-name: Alpha")
	join := func(objects []string) string { return strings.Join(objects, "\n\n") + "\n\n" }
	r := newCustodial(t, transitRows, join(objects))
	for i, last := range objects {
		cut := join(slices.Delete(slices.Clone(objects), i, i+1))
		for text, isWhole := range map[string]bool{cut: false, rpsl.EndMark + "\n" + cut: false, cut + rpsl.EndMark + "\r\n\r\n": true, cut + "# EOF": true} {
			if err := r.planWith(importer.Options{AcceptLoss: []string{"routing"}}, transitRows, text).Losses.CheckWhole(); (err == nil) != isWhole {
				t.Errorf("without %q, in a file that shows its end (%t): %v", last, isWhole, err)
			}
		}
	}
	if err := r.plan(transitRows, strings.Replace(join(objects), "netname", "descr", 1)).Losses.CheckWhole(); err != nil {
		t.Errorf("no object is missing, and yet: %v", err)
	}
}

// A heldLeader admits changes as a leader does whose operators hold some back, once it has judged a number of others.
type heldLeader struct {
	*registry
	list   holds.List
	unheld int
}

func (l *heldLeader) SubmitPatiently(_ context.Context, changes []*client.Change) (results []client.Result) {
	var entries [][]byte
	for len(changes) > 0 {
		size := 1
		for size < len(changes) && changes[0].Group != 0 && changes[size].Group == changes[0].Group && len(changes[size].Pages) == 0 {
			size++
		}
		before, outcomes := l.txn.Commit(), make([]client.Result, size)
		if admitted, culprit, err := l.admit(changes[:size], len(entries)); err == nil {
			entries = append(entries, admitted...)
		} else {
			l.txn, outcomes = before.Begin(), slices.Repeat([]client.Result{{Err: &client.RefusedError{Reason: api.ReasonGroup}}}, size)
			outcomes[culprit].Err = &client.RefusedError{Reason: err.Error()}
		}
		changes, results, l.unheld = changes[size:], append(results, outcomes...), l.unheld-size
	}
	l.seal(entries...)
	return results
}

func (l *heldLeader) admit(group []*client.Change, unsealed int) (entries [][]byte, culprit int, _ error) {
	list := l.list
	if l.unheld > 0 {
		list = holds.List{}
	}
	for i, c := range group {
		for _, part := range append(slices.Clone(c.Pages), c.Change) {
			act := rules.NewAct(l.tree.Size+uint64(unsealed+len(entries)), part.ID(), part, func(int) bool { return true })
			if err := cmp.Or(list.Refusal(part, time.Time{}, rules.RoutingEnded(l.txn, part.Op)...), rules.Admit(l.txn, act, time.Time{})); err != nil {
				return nil, i, err
			}
			rules.Apply(l.txn, act)
			entries = append(entries, part.Bytes())
		}
	}
	return entries, 0, nil
}

func holdOn(numbers string) holds.List {
	return holds.List{Holds: []api.Hold{{Range: new(parse(numbers)), Until: time.Unix(1<<40, 0)}}}
}

func TestARefusalThatNoPlanForesawLosesNoRecord(t *testing.T) {
	for name, c := range map[string]struct {
		first, later []string
		list         holds.List
	}{
		"a pause": {[]string{transitRows, "inetnum: 10.0.0.0/23\nnetname: CUSTOMER\n"}, []string{soldRows}, holds.List{Pause: &api.Pause{}}},
		"a hold":  {[]string{twoAlike}, []string{alikeRows("", []int{512})}, holdOn("10.0.0.0/24")},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCustodial(t, c.first...)
			before := r.objects()
			sent := must(r.plan(c.later...).Send(t.Context(), &heldLeader{r, c.list, 0}, reconcilers))
			if after := r.objects(); after != before || len(sent.Refused) == 0 {
				t.Errorf("refused: %q; the registry had\n%s\nand has\n%s", sent.Refused, before, after)
			}
			r.wantRows(c.first[0])
			r.take(r.plan(c.later...).Steps)
			r.wantRows(c.later[0])
		})
	}
}

// described returns the IPv4 addresses that a record of one kind describes.
func (r *registry) described(kind entry.Kind) []number.Range {
	var live []number.Range
	for name, rec := range r.txn.Records(number.IPv4.All()) {
		for p := range rec.Pieces(name) {
			if name.Kind == kind && p.Cell.Live() && !rec.OnlyRouting(name) {
				live = append(live, p.Range)
			}
		}
	}
	return number.Union(live...)
}

// Numbers that have a record before a run, and in its dump, have one after it, whatever the operators hold back.
func TestNoPauseOrHoldMakesReconcilingLoseARecord(t *testing.T) {
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, dice *rand.Rand) {
		wanted := newCustodial(r.t, files...)
		for _, list := range []holds.List{
			{Holds: []api.Hold{{Key: new(key("registrar")), Until: time.Unix(1<<40, 0)}}},
			{Pause: &api.Pause{}},
			holdOn(fmt.Sprintf("10.%d.%d.0/24", dice.IntN(6), dice.IntN(16))),
			{},
		} {
			before := map[entry.Kind][]number.Range{entry.KindHolding: r.described(entry.KindHolding), entry.KindAssignment: r.described(entry.KindAssignment)}
			plan := r.plan(files...)
			plan.Heed(list, reconcilers, time.Time{})
			if sent := must(plan.Send(r.t.Context(), &heldLeader{r, list, 0}, reconcilers)); len(sent.Refused) > 0 {
				r.t.Errorf("the plan did not foresee %q", sent.Refused[0])
			}
			for kind, had := range before {
				for _, want := range wanted.described(kind) {
					for _, missing := range want.Without(r.described(kind)) {
						if slices.ContainsFunc(had, missing.Overlaps) {
							r.t.Errorf("under %+v, %s lost its %s", list, missing, kind)
						}
					}
				}
			}
		}
		if got, want := r.objects(), wanted.objects(); got != want {
			r.t.Errorf("got objects\n%s\nwant\n%s", got, want)
		}
	})
}

// A dump in which any of the routes and sets are spoilt changes nothing, and nor does the registry's own export.
func TestNeitherSpoiltObjectsNorItsOwnExportChangeARegistry(t *testing.T) {
	eachLaterDump(t, func(*registry) {}, func(r *registry, files []string, dice *rand.Rand) {
		files = append(files, fmt.Sprintf("as-set: AS99:AS-SOME\nmembers: AS%d\n", 1+dice.IntN(9)))
		r.take(r.plan(files...).Steps)
		before := r.objects()
		for i := range files {
			files[i] = regexp.MustCompile(`(origin|members): AS\d`).ReplaceAllStringFunc(files[i], func(line string) string { return line + "!"[:dice.IntN(2)] })
		}
		if steps := r.planWith(importer.Options{AcceptLoss: []string{"routing"}}, files...).Steps; len(steps) > 0 {
			r.t.Errorf("spoilt objects call for: %s", steps[0].Op)
		}
		own := r.plan(r.export("delegated", everything), r.export("rpsl", everything))
		for _, step := range own.Steps {
			r.t.Errorf("its own export calls for: %s", step.Op)
		}
		r.take(own.Steps)
		if after := r.objects(); after != before || len(own.Alarms)+len(own.Refused) > 0 {
			r.t.Errorf("%q; %q; the registry had\n%s\nand has\n%s", own.Alarms, own.Refused, before, after)
		}
	})
}
