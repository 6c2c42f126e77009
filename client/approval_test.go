package client_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAReviewMissesTheRegistrarWhereTheLeaderDoes(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Describe("ALICE", entry.KindHolding, "10.1.0.0/16", "status", "LEGACY", "country", "KE")
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	set := func(name, value string) entry.Op {
		return &entry.SetFields{Holder: alice, Fields: entry.Fields{}.With(name, value)}
	}
	create := func(kind entry.Kind, numbers, country string) entry.Op {
		at := servertest.Range(numbers)
		return &entry.RecordOp{
			Action: entry.CodeCreateRecord, Holder: alice, Name: entry.Name{Kind: kind, Range: at}, Addresses: at,
			Fields: entry.Fields{}.With("country", country).With("status", "LEGACY"),
		}
	}
	for want, ops := range map[bool][]entry.Op{
		true: {
			set("name", "A Bank"), set("country", "US"), set("handle", "ALICIA"),
			create(entry.KindHolding, "10.1.0.0/16", "US"), create(entry.KindAssignment, "10.1.0.0/16", "US"),
		},
		false: {set("descr", "ours"), create(entry.KindHolding, "10.1.0.0/16", "KE"), create(entry.KindAssignment, "10.1.0.0/24", "US")},
	} {
		for _, op := range ops {
			change, err := c.Draft(t.Context(), op)
			if err != nil {
				t.Fatal(err)
			}
			change.Sign(trusttest.Key("ALICE"))
			review, err := c.Review(t.Context(), change)
			if err != nil {
				t.Fatal(err)
			}
			_, err = c.Submit(t.Context(), change)
			if slices.Contains(review.Warnings, "the registrar has not signed") != want || (client.OutcomeOf(err) == api.Refused) != want {
				t.Errorf("%s: the review warns of %q, and submitting gives %v", op, review.Warnings, err)
			}
		}
	}
}
