package watch

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

func TestAnUndonePurchaseDoesNotExcuseATheftOfNumbersThatTheHolderKept(t *testing.T) {
	// A move is a transfer of the block between ALICE and another holder, or a theft of it in the pool's name.
	type move struct {
		sale, stolen, unsigned, hidden bool
		undone                         verdict.Class
	}
	purchase, sale, voided := move{}, move{sale: true}, move{undone: verdict.Voided}
	for name, c := range map[string]struct {
		block string
		moves []move
	}{
		"bought again":                  {"10.2.5.0/24", []move{voided, purchase}},
		"bought again, which is hidden": {"10.2.5.0/24", []move{voided, {hidden: true}}},
		"sold and bought back":          {"10.1.5.0/24", []move{sale, voided, purchase}},
		"the sale before was undone":    {"10.2.5.0/24", []move{{hidden: true}, {sale: true, undone: verdict.Voided}, {undone: verdict.Dependent}}},
		"the undone sale is hidden":     {"10.2.5.0/24", []move{{hidden: true}, {sale: true, hidden: true, undone: verdict.Voided}, {undone: verdict.Dependent}}},
		"stolen and given back, with no title shown, as of an import": {"10.2.5.0/24", []move{{hidden: true}, {stolen: true, undone: verdict.Unauthorized}, {undone: verdict.Dependent}}},
		"a voided sale and the title before are hidden":               {"10.2.5.0/24", []move{{hidden: true}, {sale: true, hidden: true, undone: verdict.Voided}, voided}},
		"a forged gift": {"10.1.5.0/24", []move{{unsigned: true, undone: verdict.Unauthorized}}},
		"a forged gift, and the purchase before is hidden": {"10.2.5.0/24", []move{{hidden: true}, {unsigned: true, undone: verdict.Unauthorized}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, thief, _ := aliceAndThief(t)
			var verdicts []verdict.Verdict
			var hidden []uint64
			for _, m := range c.moves {
				op := &entry.Transfer{From: thief, To: alice, Range: servertest.Range(c.block)}
				if m.sale {
					op.From, op.To = alice, thief
				}
				signers := []string{"THIEF", "registrar", "ALICE"}
				if m.stolen {
					op.From, op.To = entry.Pool, thief
				}
				if m.unsigned || m.stolen {
					signers = signers[:2]
				}
				index, logged := uint64(r.View().Tree.N), r.Change(op, signers...)
				applied := logged
				if m.undone != 0 {
					applied = r.Change(&entry.SetFields{Holder: thief, Fields: entry.Fields{}.With("descr", "nothing")}, "THIEF")
					v := verdict.Verdict{Index: index, ID: logged.ID(), Class: m.undone, Fault: rules.Voided}
					if m.undone == verdict.Dependent {
						v.ReliedOn = []uint64{verdicts[0].Index}
					}
					verdicts = append(verdicts, v)
				}
				if m.hidden {
					hidden = append(hidden, index)
				}
				r.Forge(applied, logged)
			}
			w := newResumer(t, r, hidden...)
			w.recover(r, verdicts...)
			w.wantFlagged(stealUnnamed(r, alice, thief, c.block))
			held, err := parseStolen(w.position.Held)
			if err != nil || len(servertest.Range(c.block).Without(held)) > 0 {
				t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
			}
		})
	}
}

func TestAPurchaseThatOneHistoryShowsAndAnotherHidesDoesNotExcuseATheft(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	purchase := &entry.Transfer{From: thief, To: alice, Range: servertest.Range("10.2.5.0/24")}
	_, undone := voidedTransfer(t, r, purchase)
	boughtAgain := uint64(r.View().Tree.N)
	r.Do(purchase, "ALICE", "THIEF", "registrar")
	w, hiding := newResumer(t, r), r.Index(boughtAgain)
	w.recover(r, undone)
	logtest.Must(t, hiding.PutVerdicts(verdict.List{undone}.Store()))

	honest, err := url.Parse(servertest.Serve(t, r, server.Config{Index: w.index}))
	logtest.Must(t, err)
	lying, err := url.Parse(servertest.Serve(t, r, server.Config{Index: hiding}))
	logtest.Must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, q *http.Request) {
		replica := honest
		if strings.Contains(q.URL.RawQuery, "10.2.5.128") {
			replica = lying
		}
		httputil.NewSingleHostReverseProxy(replica).ServeHTTP(out, q)
	}))
	t.Cleanup(proxy.Close)
	w.client, err = client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{proxy.URL}})
	logtest.Must(t, err)
	t.Cleanup(w.client.Close)
	w.wantFlagged(stealUnnamed(r, alice, thief, "10.2.5.0/25"), stealUnnamed(r, alice, thief, "10.2.5.128/25"))
}

func TestAResaleAfterAnUndonePurchaseIsFlaggedAndExplained(t *testing.T) {
	r, alice, seller, _ := aliceAndThief(t)
	next := r.Member("NEXT", "10.3.0.0/16")
	block := servertest.Range("10.2.5.0/24")
	w, undone := voidedTransfer(t, r, &entry.Transfer{From: seller, To: alice, Range: block})
	w.recover(r, undone)
	w.wantFlagged(r.Do(&entry.Transfer{From: seller, To: next, Range: block}, "THIEF", "NEXT", "registrar"))
	if !w.warned("does not list 10.2.5.0/24") || w.position.Held != "10.1.0.0/16,10.2.5.0/24" {
		t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
	}
	w.position.Held = "10.1.0.0/16" // as the warning advises
	r.Do(&entry.Transfer{From: next, To: seller, Range: block}, "THIEF", "NEXT", "registrar")
	w.wantFlagged()
}

func TestBuyingAgainAfterAnUndonePurchaseRaisesNoAlarm(t *testing.T) {
	r, alice, seller, _ := aliceAndThief(t)
	purchase := &entry.Transfer{From: seller, To: alice, Range: servertest.Range("10.2.5.0/24")}
	w, undone := voidedTransfer(t, r, purchase)
	w.recover(r, undone)
	r.Do(purchase, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	if w.warned("does not list") || w.position.Held != "10.1.0.0/16,10.2.5.0/24" {
		t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
	}
}

func TestATheftOfABlockThatWasSoldAndBoughtBackIsFlaggedOnceBothAreUndone(t *testing.T) {
	for name, hidden := range map[string]bool{"the sale is shown": false, "the sale is hidden": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, thief, _ := aliceAndThief(t)
			block := servertest.Range("10.1.5.0/24")
			w, sale := voidedTransfer(t, r, &entry.Transfer{From: alice, To: thief, Range: block})
			purchase := logVoided(r, &entry.Transfer{From: thief, To: alice, Range: block})
			afterSale := w.position
			if hidden {
				w = newResumer(t, r, sale.Index)
			}
			w.position = afterSale
			w.recover(r, sale, purchase)
			w.wantFlagged(stealUnnamed(r, alice, thief, "10.1.5.0/24"))
			if !w.warned("does not list 10.1.5.0/24") || w.position.Held != "10.1.0.0/16" {
				t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
			}
		})
	}
}

func TestAnUndoneTransferThatTheWatchReadDoesNotSilenceItsWarningOfAnUndoneSale(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	w, sale := voidedTransfer(t, r, op)
	w.recover(r, sale, logVoided(r, op))
	stealUnnamed(r, alice, thief, "10.1.5.0/24")
	w.flagged()
	if !w.warned("undid a sale of 10.1.5.0/24") {
		t.Errorf("it warned %q", w.warnings)
	}
}

// logVoided logs a transfer, and leaves the numbers where they were.
func logVoided(r *servertest.Registry, op *entry.Transfer) verdict.Verdict {
	index, logged := uint64(r.View().Tree.N), r.Change(op, "ALICE", "THIEF", "registrar")
	r.Forge(r.Change(op), logged)
	return verdict.Verdict{Index: index, ID: logged.ID(), Class: verdict.Voided, Fault: rules.Voided}
}

func TestNumbersThatAreTakenOutOfAShortenedPositionStayOut(t *testing.T) {
	for name, c := range map[string]struct{ block, old, new string }{
		"shown":     {"10.2.5.0/24", "10.2.5.0/24,", ""},
		"not shown": {"10.200.5.0/24", "+", "+-10.200.5.0/24,"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, seller, _ := aliceAndThief(t)
			next, block := r.Member("NEXT", "10.3.0.0/16"), servertest.Range(c.block)
			r.Do(&entry.Transfer{From: entry.Pool, To: seller, Range: servertest.Range("10.200.0.0/16")}, "THIEF", "registrar")
			allocateMany(t, r, alice)
			w, undone := voidedTransfer(t, r, &entry.Transfer{From: seller, To: alice, Range: block})
			held, _, _ := strings.Cut(w.position.Held, "#")
			whole := slices.Concat(numbersOf(mustList(t, w, alice)), []number.Range{block})
			var err error
			w.position.Held, err = overflowOf(w.client).keep(held, formatRanges(number.Union(whole...))) // it was stored by another client
			logtest.Must(t, err)
			w.recover(r, undone)
			w.wantFlagged()
			if !w.warned(`put "-` + c.block + `," right after its +`) {
				t.Errorf("it warned %q", w.warnings)
			}
			w.position, err = ParsePosition(strings.Replace(w.position.String(), c.old, c.new, 1))
			logtest.Must(t, err)
			r.Do(&entry.Transfer{From: seller, To: next, Range: block}, "THIEF", "NEXT", "registrar")
			w.wantFlagged(stealUnnamed(r, alice, seller, "10.104.255.0/25"))
		})
	}
}

func mustList(t *testing.T, w *resumer, holder entry.HolderID) []state.Holding {
	answer, err := listHoldings(t.Context(), w.client, holder)
	logtest.Must(t, err)
	return answer.Holdings
}

func TestAHiddenSaleThatWasUndoneDoesNotHideTheNextTheft(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	stopped, undone := voidedTransfer(t, r, &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")})
	w := newResumer(t, r, undone.Index)
	w.recover(r, undone)
	forged := stealUnnamed(r, alice, thief, "10.1.5.0/24")
	w.position = Position{Next: 1}
	if flagged, _ := w.run(); !slices.Contains(flagged, forged) { // it also fails, for want of the sale's verdict
		t.Error("a watch of the whole log misses the theft")
	}
	w.position = stopped.position
	if len(w.flagged()) == 0 && !w.warned("10.1.5.0/24") {
		t.Error("the resumed watch says nothing of the block")
	}
}
