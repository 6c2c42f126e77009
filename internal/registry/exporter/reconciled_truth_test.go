package exporter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
)

// A company is a holder as the old database's staff know it. Its id can pass to another, and its key cannot.
type company struct{ id, key string }

// An oldDatabase knows who is who, and gives every row that changes hands a new date.
type oldDatabase struct {
	dice      *rand.Rand
	idFormat  string
	companies []*company
	owners    [6]*company
	dates     [6]int
	serial    int
}

func (d *oldDatabase) next() int { d.serial++; return d.serial }

func (d *oldDatabase) present() []*company {
	return slices.DeleteFunc(slices.Clone(d.companies), func(c *company) bool { return !slices.Contains(d.owners[:], c) })
}

// alter sells or returns a row, may change or end its buyer's key, and then gives some companies other ids.
func (d *oldDatabase) alter(withKeys bool) {
	had, row := d.present(), d.dice.IntN(len(d.owners))
	buyer := new(company)
	if at := d.dice.IntN(len(d.companies) + 3); at < len(d.companies) {
		buyer = d.companies[at]
	} else {
		d.companies = append(d.companies, buyer)
	}
	if withKeys && d.dice.IntN(3) > 0 && (buyer.key == "" || d.dice.IntN(3) == 0) {
		buyer.key = fmt.Sprint("ORG-", d.next())
	}
	if d.dice.IntN(8) == 0 {
		buyer.key = ""
	}
	if row > 0 && d.dice.IntN(4) == 0 {
		buyer = nil
	}
	if d.owners[row] != buyer {
		d.owners[row], d.dates[row] = buyer, 1900+d.next()
	}
	taken := map[string]bool{}
	for _, c := range d.present() {
		if c.id != "" && !slices.Contains(had, c) && d.dice.IntN(2) == 0 || d.dice.IntN(12) == 0 {
			c.id = ""
		}
		for c.id == "" || taken[c.id] {
			c.id = fmt.Sprintf(d.idFormat, 1+d.dice.IntN(len(d.owners)+1))
		}
		taken[c.id] = true
	}
}

func (d *oldDatabase) files() []string {
	var rows []string
	var objects strings.Builder
	for i, c := range d.owners {
		if c == nil {
			rows = append(rows, fmt.Sprintf("asn|%d|1||available|", 2*i+1))
			continue
		}
		rows = append(rows, fmt.Sprintf("asn|%d|1|%d0101|allocated|%s", 2*i+1, d.dates[i], c.id))
		if c.key != "" {
			fmt.Fprintf(&objects, "aut-num: AS%d\norg: %s\n\n", 2*i+1, c.key)
		}
	}
	for _, c := range d.present() {
		if c.key != "" {
			fmt.Fprintf(&objects, "organisation: %s\norg-name: Company %d\n\n", c.key, slices.Index(d.companies, c))
		}
	}
	if objects.Len() == 0 {
		return []string{delegatedFile(rows...)}
	}
	return []string{delegatedFile(rows...), objects.String()}
}

var askedPair = regexp.MustCompile(`^\? (.* Is the dump's "([^"]*)".* the registry's "([^"]*)".*)`)

// answer says of each open question what is true.
func (d *oldDatabase) answer(r *registry, file []byte, holderOf map[*company]entry.HolderID) *reconcile.Answers {
	lines := strings.Split(string(file), "\n")
	for i, line := range lines {
		if m := askedPair.FindStringSubmatch(line); m != nil {
			lines[i] = "new " + m[1]
			present := d.present()
			if c := present[slices.IndexFunc(present, func(c *company) bool { return c.id == m[2] })]; slices.Contains(r.txn.HoldersByHandle(m[3]), holderOf[c]) {
				lines[i] = "same " + m[1]
			}
		}
	}
	return must(reconcile.ParseAnswers([]byte(strings.Join(lines, "\n"))))
}

// One file of answers serves all runs, and a hold begins during some.
func TestTrueAnswersNeverGiveAHolderToAnotherCompany(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice, withKeys := rand.New(rand.NewPCG(seed, 4)), seed%3 > 0
			d := &oldDatabase{dice: dice, idFormat: []string{"F%d", "%d", "F%d", "x/%d"}[seed%4]}
			for len(d.present()) < 3 {
				d.alter(withKeys)
			}
			r, isOf, holderOf := newCustodial(t, d.files()...), map[entry.HolderID]*company{}, map[*company]entry.HolderID{}
			t.Log(d.files())
			// learn notes whose each holder is, by the rows that have the dump's dates.
			learn := func() {
				for _, row := range (View{State: r.txn.Commit(), founding: r.founded()}).StoredRows() {
					for i, c := range d.owners {
						if row.Range != parse(fmt.Sprint("AS", 2*i+1)) || c == nil || row.Date != fmt.Sprint(d.dates[i], "0101") {
							continue
						}
						if was := isOf[row.Holder]; was != nil && was != c {
							t.Fatalf("%s of %v is with the holder of %v", row.Range, c, was)
						}
						isOf[row.Holder], holderOf[c] = c, row.Holder
					}
				}
			}
			learn()
			var answers *reconcile.Answers
			plan := func() *reconcile.Plan {
				for range 3 {
					plan, err := r.tryPlan(importer.Options{}, reconcile.Choices{Answers: answers}, d.files()...)
					open, asks := errors.AsType[reconcile.Questions](err)
					if !asks {
						r.check(err)
						return plan
					}
					answers = d.answer(r, answers.Marshal(open), holderOf)
				}
				t.Fatal("the questions do not end")
				return nil
			}
			for range 8 {
				for range 1 + dice.IntN(2) {
					d.alter(withKeys)
				}
				t.Log(d.files())
				if dice.IntN(2) == 0 {
					r.send(plan(), holdOn(fmt.Sprintf("AS%d-AS11", 1+dice.IntN(10))), dice.IntN(4))
					learn()
					if dice.IntN(2) == 0 {
						continue
					}
				}
				last := plan()
				if sent := r.send(last, holds.List{}, 0); len(last.Refused)+len(sent.Refused) > 0 {
					t.Fatalf("refused: %q, %q", last.Refused, sent.Refused)
				}
				learn()
				r.wantRows(d.files()[0])
				if again := plan(); len(again.Steps) > 0 {
					t.Fatalf("a further run calls for %s", again.Steps[0].Op)
				}
				s := r.txn.Commit()
				for _, c := range d.present() {
					for _, name := range []string{c.id, c.key, "ID-" + c.id} {
						found := slices.Clone(s.HoldersByHandle(name))
						if other := s.HolderByOtherName(name); len(found) == 0 && other != nil {
							found = append(found, other.ID)
						}
						if name != "" && slices.ContainsFunc(found, func(id entry.HolderID) bool { return isOf[id] != c }) {
							t.Fatalf("a claim of %s would take the holder of %v", name, isOf[found[0]])
						}
					}
				}
			}
		})
	}
}
