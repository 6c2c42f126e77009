package reading_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
)

func TestAnswersListSmallSetsAndNameTheOthers(t *testing.T) {
	r := servertest.NewUnder(t, rules.SetsVersion)
	r.Do(&entry.AddNumbers{Range: servertest.Range("AS64496-AS64511")}, "registrar")
	r.Member("ALPHA", "AS64496-AS64499")
	var many []string
	for i := range 20_000 {
		many = append(many, fmt.Sprint("AS", 100_000+i))
	}
	r.ChangeSet("ALPHA", rules.SetReplace, "AS64497:AS-LARGE", many...)
	r.ChangeSet("ALPHA", rules.SetAdd, "AS64497:AS-SMALL", "AS1", "AS2", "AS666")
	r.ChangeSet("ALPHA", rules.SetRemove, "AS64497:AS-SMALL", "AS666")
	r.ChangeSet("ALPHA", rules.SetAdd, "AS64497:AS-ENDED", "AS666")
	r.ChangeSet("ALPHA", rules.SetReplace, "AS64497:AS-ENDED")
	r.Describe("ALPHA", entry.KindHolding, "AS64497", routes.FieldProviders, "AS5")
	all := []string{"AS64497:AS-LARGE", "AS64497:AS-SMALL"}
	for i := range 120 {
		all = append(all, fmt.Sprintf("AS64499:AS-%03d", i))
		r.ChangeSet("ALPHA", rules.SetAdd, all[len(all)-1], "AS3")
	}
	ofPool, _ := rules.SetChange{Action: rules.SetAdd, Name: "AS64500:AS-FREE", Text: "AS666"}.Op(entry.Pool)
	forged := r.Change(ofPool, "registrar")
	r.Forge(forged, forged)

	web, text := protocols(t, r)
	ask := func(query string) string {
		p := text
		if strings.HasPrefix(query, "/") {
			p = web
		}
		answer := p.ask(query)
		if proven, err := p.verify(r.Trust, []byte(answer)); err != nil || proven[0].Unproven != "" {
			t.Errorf("%s: %v, %v", query, proven, err)
		}
		return regexp.MustCompile(`(?m)^% proof.*\n|,"cadastre0_proof":\{.*?\}`).ReplaceAllString(answer, "")
	}
	for query, want := range map[string]string{
		"AS64497":          `(?s)Providers of AS64497: AS5.*as-set: +AS64497:AS-LARGE\nremarks: +To list its members.*as-set: +AS64497:AS-SMALL\nmembers: +AS1, AS2\n`,
		"as64497:as-small": `as-set: +AS64497:AS-SMALL\nmembers: +AS1, AS2\n`,
		"AS64497:AS-LARGE": `as-set: +AS64497:AS-LARGE\nremarks: +To list its members`,
		"AS64497:AS-ENDED": `ERROR:101`,
		"AS64500:AS-FREE":  `ERROR:101`,
		"AS64499":          `as-set: +AS64499:AS-119\nmembers: +AS3\n`,
		"/autnum/64497":    `"as-set AS64497:AS-LARGE, To list its members[^"]*","as-set AS64497:AS-SMALL, AS1 AS2"`,
	} {
		if answer := ask(query); !regexp.MustCompile(want).MatchString(answer) || strings.Contains(answer, "AS666") {
			t.Errorf("%s: want %q of:\n%.3000s", query, want, answer)
		}
	}

	var listed []string
	for query := "-M -T as-set AS64496-AS64511 limit=1"; query != ""; {
		answer := ask(query)
		for _, match := range regexp.MustCompile(`(?m)^as-set: +(\S+)`).FindAllStringSubmatch(answer, -1) {
			listed = append(listed, match[1])
		}
		if query = regexp.MustCompile(`AS64496-AS64511 after=\w+ limit=1`).FindString(answer); query != "" {
			query = "-M -T as-set " + query
		}
	}
	if !slices.Equal(listed, all) {
		t.Errorf("the range has the sets %v", listed)
	}
}
