package servertest

import (
	"context"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

// NewUnder is New, under a version of the rules.
func NewUnder(t testing.TB, version uint32) *Registry {
	founding := trusttest.Founding(5, 4, 3)
	founding.Config.Rules = version
	return Found(t, founding)
}

// ChangeSet saves a change to an AS set of a member, in the form of version 7 of the rules.
func (r *Registry) ChangeSet(handle string, action rules.SetAction, name string, members ...string) {
	r.t.Helper()
	stamped := r.Change(nil)
	list, pages, err := rules.DraftSet(stamped.Context, stamped.Stamp, r.View().State.HoldersByHandle(handle)[0], action, name, members)
	if err != nil {
		r.t.Fatal(err)
	}
	for _, change := range append(pages, list) {
		change.Sign(trusttest.Key(handle))
		if result := r.Submit(context.Background(), []server.Submission{{Change: change}})[0]; result.Outcome != api.Saved {
			r.t.Fatalf("%s %s: %s", action, name, result.Reason)
		}
	}
}
