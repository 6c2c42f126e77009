package assign

import (
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

func TestSyncRestoresARecordThatLostAPart(t *testing.T) {
	for _, lost := range [][]string{{"10.1.0.8/29"}, {"10.1.0.4/30"}, {"10.1.0.0/30", "10.1.0.12/30"}} {
		testRestores(t, lost)
	}
}

func testRestores(t *testing.T, lost []string) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}}))
	defer c.Close()
	name := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse("10.1.0.0/28"))}
	r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alice, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("descr", "has no column")}, "ALICE")
	for _, part := range lost {
		r.Do(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: alice, Name: name, Addresses: must(number.Parse(part))}, "ALICE")
	}
	rows := must(Parse([]byte("range,netname\n10.1.0.0/28,A\n")))
	for _, result := range must(NewPlan(t.Context(), c, "ALICE", rows, false)).Apply(t.Context(), c, trusttest.Key("ALICE")) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
	if steps := must(NewPlan(t.Context(), c, "ALICE", rows, false)).Steps; len(steps) > 0 {
		t.Errorf("the file was synced, and yet it takes: %s", steps[0].Op)
	}
	if fields := must(c.Find(t.Context(), "10.1.0.1")).Records[0].Fields; fields["descr"] == "" {
		t.Errorf("the field with no column is gone: %v", fields)
	}
}
