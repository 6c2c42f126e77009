package findings

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestTheRoutesThatARecoveryWithdrawsOrRestoresAreListed(t *testing.T) {
	thief, owner := sig.KeyFromSeed([32]byte{2}), sig.KeyFromSeed([32]byte{3})
	block := func(n uint64) number.Range { return number.Prefix(number.IPv4, number.From64(n<<24), 8) }
	var l incidenttest.Log
	victim, fence := l.Enrol("VICTIM", owner), l.Enrol("FENCE", thief)
	route := func(holder entry.HolderID, key *sig.PrivateKey, n uint64, origin string) rules.Void {
		index, id := l.Add(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: holder, Name: inforce.Name(block(n)), Addresses: block(n), Fields: entry.Fields{}.With("route-"+strings.ToLower(origin), "max-length 8")}, key)
		return rules.Void{Index: index, ID: id}
	}
	for n := uint64(1); n <= 5; n++ {
		l.Add(&entry.AddNumbers{Range: block(n)}, incidenttest.RegistrarsKey)
		l.Add(&entry.Transfer{From: entry.Pool, To: victim, Range: block(n)}, incidenttest.RegistrarsKey, owner)
		route(victim, owner, n, "AS1")
	}
	l.Add(&entry.Transfer{From: victim, To: fence, Range: block(1)}, thief)
	route(fence, thief, 1, "AS665")
	route(fence, thief, 1, "AS666")
	l.Add(&entry.Transfer{From: victim, To: fence, Range: number.Single(number.IPv4, block(2).Last)}, thief)
	l.Ruling.Void = []rules.Void{route(victim, owner, 3, "AS666")}
	// The replicas cannot have applied this theft, since the victim signed afterwards.
	l.Add(&entry.Transfer{From: victim, To: fence, Range: block(4)}, thief)
	route(victim, owner, 4, "AS2")

	result := l.Replay(t)
	f := findingsOf(result)
	f.AddRouting(result, nil, nil, nil)
	want := "[{1.0.0.0/8 VICTIM [route 1.0.0.0/8 AS666] [route 1.0.0.0/8 AS1] 0 0} {2.0.0.0/8 VICTIM [] [route 2.0.0.0/8 AS1] 0 0} {3.0.0.0/8 VICTIM [route 3.0.0.0/8 AS666] [route 3.0.0.0/8 AS1] 0 0}]"
	if got := fmt.Sprint(f.Routing); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAForgedMergeIsListedAsWipingRoutesOnlyBeforeVersion5(t *testing.T) {
	owner, block := sig.KeyFromSeed([32]byte{3}), number.Prefix(number.IPv4, number.From64(1<<24), 8)
	var l incidenttest.Log
	victim := l.Enrol("VICTIM", owner)
	create := func(fields entry.Fields) entry.Op {
		return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: victim, Name: inforce.Name(block), Addresses: block, Fields: fields}
	}
	l.Add(&entry.AddNumbers{Range: block}, incidenttest.RegistrarsKey)
	l.Add(&entry.Transfer{From: entry.Pool, To: victim, Range: block}, incidenttest.RegistrarsKey, owner)
	l.Add(create(entry.Fields{}.With("route-as1", "max-length 8")), owner)
	forged, _ := l.Add(create(entry.Fields{}.With("descr", "harmless").WithMergeFlag()), incidenttest.RegistrarsKey)

	result := l.Replay(t)
	for adopted, want := range map[uint64]string{forged: "[]", forged + 1: "[{1.0.0.0/8 VICTIM [] [route 1.0.0.0/8 AS1] 0 0}]"} {
		f := findingsOf(result)
		f.AddRouting(result, nil, []rules.Epoch{{Version: 4}, {Index: adopted, Version: 5}}, nil)
		if got := fmt.Sprint(f.Routing); got != want {
			t.Errorf("with version 5 from entry %d: got %s, want %s", adopted, got, want)
		}
	}
}
