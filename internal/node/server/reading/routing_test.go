package reading_test

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes"
)

func TestAnswersShowOnlyTheRoutesThatCount(t *testing.T) {
	r := servertest.SampleUnder(t, 6)
	web, text := protocols(t, r)
	set := routes.Set{Name: "AS64497:AS-X", Members: []string{"AS1", "AS2"}}
	r.Describe("ALPHA", entry.KindHolding, "10.1.0.0/17", "route-as64666", "max-length 24")
	r.Describe("ALPHA", entry.KindHolding, "10.1.64.0/22", "route-as64496", "max-length 24", routes.FieldNameServers, "ns.alpha.example")
	r.Describe("ALPHA", entry.KindHolding, "10.1.65.0/24", routes.FieldNameServers, "ns.shop.example", routes.FieldDS, "7 8 1 "+strings.Repeat("a", 40))
	r.Describe("ALPHA", entry.KindHolding, "AS64497", routes.FieldProviders, "AS5", set.Field(), set.Value())
	s := r.View().State
	r.Do(&entry.Transfer{From: s.HoldersByHandle("ALPHA")[0], To: s.HoldersByHandle("BETA")[0], Range: servertest.Range("10.1.127.0/24")}, "ALPHA", "BETA", "registrar")
	for query, want := range map[string]string{
		"10.1.65.1":                    `(?s)10.1.0.0 - 10.1.126.255.*ALPHA-NET.*ns.shop.example.*route: +10.1.64.0/22\norigin: +AS64496\nmax-length: +24`,
		"-T route 10.1.65.1":           `Z\n\nroute: +10.1.64.0/22\n(.+\n)+\n% To check`,
		"-M 10.1.64.0/19":              `(?s)Z\n\nroute: +10.1.64.0/22\n.*domain: +67.1.10.in-addr.arpa.*ns.shop.example`,
		"64.1.10.in-addr.arpa":         `domain: +64.1.10.in-addr.arpa\nnserver: +ns.alpha.example`,
		"as64497:as-x":                 `as-set: +AS64497:AS-X\nmembers: +AS1, AS2`,
		"AS64497":                      "% Providers of AS64497: AS5",
		"/ip/10.1.64.1":                `"name":"ALPHA-NET".*"Routing","description":\["route 10.1.64.0/22 AS64496 max-length 24","reverse DNS`,
		"/domain/65.1.10.in-addr.arpa": `"ldhName":"ns.shop.example\."\}\],"secureDNS":\{"delegationSigned":true,"dsData":\[\{"keyTag":7,`,
		"/domain/1.10.in-addr.arpa":    `"errorCode":404`,
	} {
		p, isRDAP := text, strings.HasPrefix(query, "/")
		if isRDAP {
			p = web
		}
		answer := p.ask(query)
		if !regexp.MustCompile(want).MatchString(answer) || strings.Contains(answer, "AS64666") || isRDAP && !json.Valid([]byte(answer)) {
			t.Errorf("%s: want %q of:\n%s", query, want, answer)
		}
		if proven, err := p.verify(r.Trust, []byte(answer)); err != nil || proven[0].Unproven != "" {
			t.Errorf("%s: %v, %v", query, proven, err)
		}
	}
}

func TestAnswersLeaveOutAnEndedSet(t *testing.T) {
	r := servertest.SampleUnder(t, 6)
	web, text := protocols(t, r)
	ending := routes.Set{Name: "AS64497:AS-X", Seen: 2}
	edit := routes.Edit{List: routes.Set{Name: ending.Name, Seen: 1, Members: []string{"AS1"}}}
	r.Describe("ALPHA", entry.KindHolding, "AS64497", ending.Field(), ending.Value(), edit.Field(), edit.Value())
	for _, query := range []string{"AS64497", ending.Name, "/autnum/64497"} {
		p := text
		if strings.HasPrefix(query, "/") {
			p = web
		}
		answer := p.ask(query)
		if proven, err := p.verify(r.Trust, []byte(answer)); err != nil || proven[0].Unproven != "" || strings.Contains(answer, "as-set") {
			t.Errorf("%s: %v, %v, of:\n%s", query, proven, err, answer)
		}
	}
}

func TestAListShowsNoRoutingFieldOfASplitRecord(t *testing.T) {
	r := servertest.Sample(t)
	_, text := protocols(t, r)
	const name = "10.1.64.0/22"
	alpha := r.View().State.HoldersByHandle("ALPHA")[0]
	all := servertest.Range("10.1.0.0/16")
	r.Do(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: alpha, Name: entry.Name{Kind: entry.KindHolding, Range: all}, Addresses: all}, "ALPHA", "registrar")
	r.Describe("ALPHA", entry.KindHolding, name, "route-as64496", "max-length 24")
	r.Do(&entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: alpha, Name: entry.Name{Kind: entry.KindHolding, Range: servertest.Range(name)},
		Addresses: servertest.Range("10.1.65.0/24"), Fields: entry.Fields{}.With("netname", "MIDDLE"),
	}, "ALPHA")
	for _, query := range []string{"-M " + name, "-m " + name, "-M 10.1.64.0/23"} {
		answer := text.ask(query)
		if strings.Contains(answer, "route-as") || strings.Count(answer, "inetnum:") != 1 || !strings.Contains(answer, "MIDDLE") {
			t.Errorf("%s: want only the described piece of:\n%s", query, answer)
		}
		if proven, err := text.verify(r.Trust, []byte(answer)); err != nil || proven[0].Unproven != "" {
			t.Errorf("%s: %v, %v", query, proven, err)
		}
	}
}
