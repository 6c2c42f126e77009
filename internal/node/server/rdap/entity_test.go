package rdap

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

type linked struct {
	Handle string `json:"handle"`
	Links  []struct {
		Rel  string `json:"rel"`
		Href string `json:"href"`
	} `json:"links"`
	Networks []linked `json:"networks"`
}

func (o linked) path(rel string) string {
	for _, link := range o.Links {
		if to, err := url.Parse(link.Href); err == nil && link.Rel == rel {
			return to.RequestURI()
		}
	}
	return ""
}

// networksOf returns the handles on all of an entity's pages, and checks that each self link leads to its own.
func (s service) networksOf(t *testing.T, holder string) (handles []string, pages int) {
	get := func(path string) (o linked) {
		logtest.Must(t, json.Unmarshal(s.get(path, http.StatusOK), &o))
		return o
	}
	for path := "/entity/" + holder; path != ""; pages++ {
		page := get(path)
		for _, network := range page.Networks {
			if handles = append(handles, network.Handle); get(network.path("self")).Handle != network.Handle {
				t.Errorf("the self link of %s leads to another", network.Handle)
			}
		}
		path = page.path("next")
	}
	return handles, pages
}

func TestAnEntityListsOnceTheRecordThatStandsForTwoHoldings(t *testing.T) {
	item := func(id, numbers string) entry.Imported {
		return entry.Imported{What: entry.ImportHolding, Holder: entry.ImportedHolder(id), Name: entry.Name{Range: servertest.Range(numbers)}}
	}
	holder := func(id string) entry.Imported {
		return entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(id), Fields: entry.Fields{}.With(entry.FieldHandle, id)}
	}
	r := servertest.Import(t, holder("OLD"), holder("OTHER"), item("OLD", "11.0.0.0/24"), item("OLD", "11.0.1.0/24"), item("OTHER", "11.0.2.0/23"),
		entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindHolding, Range: servertest.Range("11.0.0.0/22")}, Fields: entry.Fields{}.With("netname", "ALL")})
	s := service{r, t, "http://" + servertest.Front(t, r, server.Limits{}, atRoot)}
	gamma := s.Member("GAMMA", "10.8.0.0/17")
	s.Do(&entry.Transfer{From: entry.Pool, To: gamma, Range: servertest.Range("10.8.128.0/17")}, "GAMMA", "registrar")
	s.Describe("GAMMA", entry.KindHolding, "10.8.0.0/16", "netname", "BOTH")
	for name, want := range map[string]string{"GAMMA": "10.8.0.0/16", "OLD": "11.0.0.0/23", "OTHER": "11.0.2.0/23"} {
		if got, _ := s.networksOf(t, name); !slices.Equal(got, []string{want}) {
			t.Errorf("%s has %q, want %s", name, got, want)
		}
	}
}

func TestAnEntityWithLargeRecordsHasEachNetworkOnOnePage(t *testing.T) {
	testenv.Slow(t)
	s := serve(t, server.Limits{})
	gamma, want := s.Member("GAMMA", "10.8.0.0/24"), []string{"10.8.0.0/24"}
	long := strings.Repeat("x", 8000)
	for n := 1; n <= 50; n++ {
		block := fmt.Sprintf("10.8.%d.0/24", n)
		s.Do(&entry.Transfer{From: entry.Pool, To: gamma, Range: servertest.Range(block)}, "GAMMA", "registrar")
		s.Describe("GAMMA", entry.KindHolding, block, "descr", long, "remarks", long, "import", long)
		want = append(want, block)
	}
	if got, pages := s.networksOf(t, "GAMMA"); !slices.Equal(got, want) || pages < 2 {
		t.Errorf("%d pages have %q", pages, got)
	}
}
