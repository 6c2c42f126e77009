package feeds

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A world applies whatever is valid, as a leader in an intruder's hands would.
type world struct {
	*state.State
	size    uint64
	holders []entry.HolderID
}

var block = servertest.Range

func newWorld(numbers string) *world { return newWorldUnder(rules.Version, numbers) }

func newWorldUnder(version uint64, numbers string) *world {
	w := &world{size: 1, holders: []entry.HolderID{entry.Pool}}
	txn, setup := state.Empty().Begin(), entry.Setup{Contacts: []entry.Contact{{Key: sig.PublicKey{1}, Roles: entry.AllRoles}}, TransferThreshold: 1, ManageThreshold: 1}
	rules.OpenEpoch(txn, rules.Epoch{Version: version, Pool: &setup})
	w.State = txn.Commit()
	for range 2 {
		w.holders = append(w.holders, entry.HolderID{byte(w.size)})
		w.apply(&entry.Enrol{Setup: setup})
	}
	w.apply(&entry.AddNumbers{Range: block(numbers)}, &entry.Transfer{From: entry.Pool, To: w.holders[1], Range: block(numbers)})
	return w
}

func (w *world) apply(ops ...entry.Op) (last rules.Outcome) {
	txn := w.Begin()
	for _, op := range ops {
		last = rules.Apply(txn, &rules.Act{Index: w.size, ID: entry.ID{byte(w.size)}, Stamp: entry.Stamp{Seen: w.size}, Op: op, Signers: []sig.PublicKey{{1}}})
		w.size++
	}
	w.State = txn.Commit()
	return last
}

func (w *world) create(holder int, numbers number.Range, name, value string) *entry.RecordOp {
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: w.holders[holder], Name: inforce.Name(numbers), Addresses: numbers, Fields: entry.Fields{}.With(name, value)}
}

func routesIn(t testing.TB, f Feed) []routes.Route {
	var file strings.Builder
	_, _ = f.WriteVRP(&file)
	list, err := ParseVRP([]byte(file.String()))
	if err != nil {
		t.Fatalf("%v:\n%s", err, &file)
	}
	return list.Routes
}

func TestAFeedHasARouteFromItsSigningUntilAnyOfItsNumbersMove(t *testing.T) {
	testenv.Slow(t)
	random, w := rand.New(rand.NewPCG(1, 2)), newWorld("10.0.0.0/29")
	index, signed, seen := NewIndex(w.State), []routes.Route{}, 0
	for step := range 3000 {
		prefix, holder := number.Prefix(number.IPv4, number.From64(10<<24+random.Uint64N(8)), 29+random.IntN(4)), random.IntN(3)
		route, _ := routes.NewRoute(prefix, routes.ASN(1+step), 0)
		op := w.create(holder, prefix, route.Field(), route.Value())
		switch random.IntN(4) {
		case 0:
			moved := w.apply(&entry.Transfer{From: w.holders[holder], To: w.holders[(holder+1)%3], Range: prefix, KeepAssignments: true}).Moved
			signed = slices.DeleteFunc(signed, func(r routes.Route) bool { return slices.ContainsFunc(moved, r.Range().Overlaps) })
		case 1: // splits the record, and ends nothing
			op.Action, op.Addresses.First, op.Fields = entry.CodeEditRecord, prefix.Last, entry.Fields{}.With("descr", "part")
			w.apply(op)
		case 2:
			op.Name.Kind = entry.KindAssignment
			w.apply(op)
		default:
			out := w.apply(op)
			signed = slices.DeleteFunc(signed, func(r routes.Route) bool { return out.Effect && r.Prefix == route.Prefix })
			if out.Clean() && op.Holder != entry.Pool {
				signed = append(signed, route)
			}
		}
		slices.SortFunc(signed, routes.Route.Compare)
		index, seen = index.Next(w.State), seen+len(signed)
		for _, x := range []*Index{index, NewIndex(w.State)} {
			if got := routesIn(t, Feed{Index: x}); !slices.Equal(got, signed) || !slices.Equal(x.pool, index.pool) {
				t.Fatalf("step %d: got %v, want %v", step, got, signed)
			}
		}
	}
	if seen < 1000 {
		t.Errorf("only %d routes were compared", seen)
	}
}

func TestABuyerOfAPartCannotKeepTheSellersRouteAlive(t *testing.T) {
	w := newWorld("10.0.0.0/16")
	patch := w.create(2, block("10.0.0.0/16"), "route-as1", "max-length 16")
	patch.Addresses = block("10.0.5.0/24")
	out := w.apply(w.create(1, block("10.0.0.0/16"), "route-as1", "max-length 16"), &entry.Transfer{From: w.holders[1], To: w.holders[2], Range: patch.Addresses}, patch)
	if got := routesIn(t, Feed{Index: NewIndex(w.State)}); !out.Clean() || len(got) > 0 {
		t.Errorf("%v: got %v", out.Err(), got)
	}
}

func TestWhatAdmissionWouldRefuseIsNothingInAFeed(t *testing.T) {
	w := newWorld("10.0.0.0/16")
	for _, field := range [][2]string{
		{"origin", "AS1"}, {"origin", "banana"}, {"route-as1", "banana"}, {"route-as01", "max-length 16"}, {"route-as4294967297", "max-length 16"}, {"route-as1", "max-length 280"}, {routes.FieldProviders, "AS1"},
		{routes.FieldNameServers, "ns.example.net.\n@ NS evil.example."}, {routes.FieldNameServers, "ns.0.10.in-addr.arpa"}, {routes.FieldDS, "1 8 1 " + strings.Repeat("a", 40)},
	} {
		w.apply(w.create(1, block("10.0.0.0/16"), field[0], field[1]))
		feed := Feed{Index: NewIndex(w.State)}
		if zones, _ := feed.WriteZone(io.Discard, number.Range{}); zones+len(routesIn(t, feed))+feed.customers.Len() > 0 {
			t.Errorf("%q reaches a feed", field)
		}
	}
}

func TestAS0IsNoCustomerInAFeed(t *testing.T) {
	w := newWorld("AS0-AS1")
	w.apply(w.create(1, block("AS0"), routes.FieldProviders, "AS2"), w.create(1, block("AS1"), routes.FieldProviders, "AS3 AS2 AS3"))
	var file strings.Builder
	if _, err := (Feed{Index: NewIndex(w.State)}).WriteVRP(&file); err != nil || !strings.HasSuffix(file.String(), "\"aspas\":[\n{\"customer_asid\":1,\"providers\":[2,3]}\n]}\n") {
		t.Fatalf("%v:\n%s", err, &file)
	}
}

func TestNoHolderTakesAnothersSetName(t *testing.T) {
	w := newWorldUnder(6, "AS1")
	own, others := routes.Set{Name: "AS1:AS-X", Members: []string{"AS1"}}, routes.Set{Name: "AS2:AS-X", Members: []string{"AS1"}}
	op := w.create(1, block("AS1"), "", "")
	op.Fields = entry.NewFields(map[string]string{own.Field(): own.Value(), others.Field(): others.Value(), routes.FieldAliases: own.Name, routes.FieldProviders: "3 AS2"})
	w.apply(op)
	index := NewIndex(w.State)
	for name, want := range map[string]bool{own.Name: true, others.Name: false, "AS-X": false} {
		if _, err := index.Members(name); (err == nil) != want {
			t.Errorf("%s is found: %t", name, err == nil)
		}
	}
	var file strings.Builder
	if _, _ = (Feed{Index: index}).WriteVRP(&file); !strings.Contains(file.String(), `{"customer_asid":1,"providers":[2,3]}`) || len(routesIn(t, Feed{Index: index})) > 0 {
		t.Errorf("got %s", &file)
	}
}

func TestThePoolIsPublishedAsAS0AndOnlyUnsignedRoutesAreListed(t *testing.T) {
	w := newWorld("10.0.0.0/16")
	w.apply(w.create(1, block("10.0.0.0/16"), "route-as1", "max-length 20"), &entry.AddNumbers{Range: block("10.1.0.0-10.3.255.255")}, &entry.AddNumbers{Range: block("AS1")})
	got := routesIn(t, Feed{Index: NewIndex(w.State), Options: Options{PoolAS0: true}})
	if want := "[route 10.0.0.0/16 AS1 max-length 20 route 10.1.0.0/16 AS0 max-length 32 route 10.2.0.0/15 AS0 max-length 32]"; fmt.Sprint(got) != want {
		t.Errorf("got %v", got)
	}
	more, err := ParseVRP([]byte(`{"roas":[{"asn":"AS1","prefix":"10.0.16.0/20"},{"asn":"AS1","prefix":"10.0.0.0/16","maxLength":24},
		{"asn":2,"prefix":"10.1.0.0/24"},{"asn":0,"prefix":"10.0.0.0/8"},{"asn":2,"prefix":"192.0.2.0/24"}]}`))
	if unsigned, _ := Compare(w.State, append(got, more.Routes...)); err != nil || fmt.Sprint(unsigned) != "[route 10.0.0.0/8 AS0 route 10.0.0.0/16 AS1 max-length 24 route 10.1.0.0/24 AS2]" {
		t.Errorf("got %v, %v", unsigned, err)
	}
}

func TestAValidatorsFileMayBeginWithAByteOrderMark(t *testing.T) {
	if list, err := ParseVRP([]byte("\ufeff" + `{"roas":[{"asn":1,"prefix":"10.0.0.0/16"}]}` + "\r\n")); len(list.Routes) != 1 {
		t.Errorf("got %v, %v", list, err)
	}
}

func FuzzParseVRP(f *testing.F) {
	f.Add(`{"roas":[{"asn":"AS1","prefix":"10.0.0.0/16","maxLength":24},{"asn":1}]}`)
	f.Add(`{"roas":[],"aspas":[{"customer":"AS1","providers":[2,"AS3"]}],"provider_authorizations":{"ipv4":[{"customer_asid":1,"providers":[]}]}}`)
	f.Fuzz(func(t *testing.T, file string) {
		list, _ := ParseVRP([]byte(file))
		for customer, providers := range list.Providers {
			if len(providers) == 0 || !slices.IsSorted(providers) {
				t.Errorf("%s has %v", customer, providers)
			}
		}
		for _, r := range list.Routes {
			if !r.Prefix.IsValid() || int(r.MaxLength) < r.Prefix.Bits() {
				t.Errorf("got %v", r)
			}
		}
	})
}

func TestEachRouteOfAFeedNamesATrustAnchor(t *testing.T) {
	w, name := newWorld("10.0.0.0/16"), `a "registry"`
	w.apply(w.create(1, block("10.0.0.0/16"), "route-as1", "max-length 20"), &entry.AddNumbers{Range: block("10.1.0.0/16")})
	var file bytes.Buffer
	_, _ = Feed{Index: NewIndex(w.State), Options: Options{Registry: name, PoolAS0: true}}.WriteVRP(&file)
	var parsed struct{ ROAs []struct{ TA string } }
	if err := json.Unmarshal(file.Bytes(), &parsed); err != nil || len(parsed.ROAs) != 2 || parsed.ROAs[0].TA != name || parsed.ROAs[1].TA != name {
		t.Errorf("%v:\n%s", err, &file)
	}
}
