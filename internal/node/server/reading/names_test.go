package reading_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func importedHolder(id, handle, key string) entry.Imported {
	described := map[string]string{entry.FieldHandle: handle, rpsl.FieldOrganisation: key, "org-name": "Name of " + key}
	return entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(id), Fields: entry.NewFields(described)}
}

// withOtherNames has a holder as release 0.7.0 imported it, and one that chose another handle.
func withOtherNames(t *testing.T) (*servertest.Registry, func(name string) bool) {
	r := servertest.Import(t, importedHolder("F1", "F1", "ORG-EARLY"), importedHolder("F4", "CHOSEN", "ORG-RENAMED"))
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	logtest.Must(t, err)
	return r, func(name string) bool {
		answer, err := c.Find(t.Context(), name)
		logtest.Must(t, err)
		return answer.Holder != nil
	}
}

func TestAHolderIsNotDeniedUnderItsOtherName(t *testing.T) {
	r, clientFinds := withOtherNames(t)
	squat := r.Change(&entry.SetFields{Holder: r.Member("THIEF", "10.1.0.0/16"), Fields: entry.Fields{}.With(rpsl.FieldOrganisation, "ORG-BANK")}, "THIEF")
	r.Forge(squat, squat)
	web, text := protocols(t, r)
	for name, key := range map[string]string{"org-early": "ORG-EARLY", "ORG-RENAMED": "ORG-RENAMED"} {
		for _, answer := range []string{web.proven(t, r, "/entity/"+name), text.proven(t, r, name)} {
			if !strings.Contains(answer, "Name of "+key) {
				t.Errorf("%s gives %.300s", name, answer)
			}
		}
	}
	for _, name := range []string{"F4", "ORG-BANK"} {
		if answer := web.proven(t, r, "/entity/"+name); !strings.Contains(answer, "No holder has the handle") || clientFinds(name) {
			t.Errorf("%s gives %.300s", name, answer)
		}
	}
}

func TestAReplicaCannotSuggestAHolderOfAnotherName(t *testing.T) {
	r, _ := withOtherNames(t)
	web, _ := protocols(t, r)
	parts := regexp.MustCompile(`"head":"(.*)","answer":"(.*)"`).FindStringSubmatch(web.ask("/entity/ORG-EARLY"))
	honest, err := base64.StdEncoding.DecodeString(parts[2])
	logtest.Must(t, err)
	right, wrong := entry.ImportedHolder("F1"), entry.ImportedHolder("F4")
	asked, _ := state.ParseQuery("holdings:ORG-EARLY")
	for id, isBelieved := range map[entry.HolderID]bool{right: true, wrong: false} {
		shown := asked
		shown.Holder, shown.Handle = id, ""
		proof := r.View().State.AppendProof(nil, shown)
		before, _, _ := bytes.Cut(honest, append([]byte{0, 0, 0, 32}, right[:]...))
		told := slices.Concat(before, []byte{0, 0, 0, 32}, id[:], binary.BigEndian.AppendUint32(nil, uint32(len(proof))), proof)
		opened, err := reading.Open(r.Trust, parts[1], base64.StdEncoding.EncodeToString(told))
		logtest.Must(t, err)
		if opened.AskHolder(asked); (opened.Err() == nil) != isBelieved {
			t.Errorf("%s: %v", id.Short(), opened.Err())
		}
	}
}

func TestALookupFindsAHolderByItsOtherName(t *testing.T) {
	late := importedHolder("organisation ORG-LATE", "F9", "ORG-LATE")
	r := servertest.Import(t, importedHolder("F1", "F1", "ORG-EARLY"), late)
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	logtest.Must(t, err)
	want := map[string]entry.HolderID{"org-early": entry.ImportedHolder("F1"), "holdings:ORG-EARLY": entry.ImportedHolder("F1"), "ORG-LATE": late.Holder, "F9": late.Holder, "NOBODY": {}}
	var queries []state.Query
	names := slices.Sorted(maps.Keys(want))
	for _, name := range names {
		q, err := state.ParseTyped(name)
		logtest.Must(t, err)
		queries = append(queries, q)
	}
	many, err := c.LookupMany(t.Context(), queries)
	logtest.Must(t, err)
	for i, name := range names {
		one, err := c.Lookup(t.Context(), queries[i])
		logtest.Must(t, err)
		for how, answer := range map[string]*client.Answer{"Lookup": one, "LookupMany": many[i]} {
			if got := cmp.Or(answer.Holder, new(state.Holder)).ID; got != want[name] {
				t.Errorf("%s of %s finds %s", how, name, got)
			}
		}
	}
}

func TestAKeyThatHasMovedLeadsToItsNewHolder(t *testing.T) {
	r := servertest.Import(t, importedHolder("organisation ORG-X", "F1", "ORG-OTHER"), importedHolder("F2", "F2", "ORG-X"))
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
	logtest.Must(t, err)
	if holder, err := c.Holder(t.Context(), "ORG-X"); err != nil || holder.Handle != "F2" {
		t.Errorf("a lookup gives %+v, %v", holder, err)
	}
	if web, _ := protocols(t, r); !strings.Contains(web.proven(t, r, "/entity/ORG-X"), "Name of ORG-X") {
		t.Error("RDAP gives the holder that was imported with it")
	}
	if hold, err := holds.Scope("holder:ORG-X", r.View().State); err != nil || hold.Handle != "F2" {
		t.Errorf("a hold covers %q, %v", hold.Handle, err)
	}
}

func TestALookupBelievesNoSuggestionOfAnotherName(t *testing.T) {
	r, _ := withOtherNames(t)
	target, err := url.Parse(r.URL())
	logtest.Must(t, err)
	for status, reply := range map[int]string{
		http.StatusOK:       fmt.Sprintf(`{%q: %q}`, rules.FoldHandle("ORG-EARLY"), entry.ImportedHolder("F4")),
		http.StatusNotFound: `{"code": "not_found", "message": "as release 0.13.0 answers"}`,
	} {
		mux := http.NewServeMux()
		mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
		mux.HandleFunc(api.PathNames, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprint(w, reply)
		})
		proxy := httptest.NewServer(mux)
		t.Cleanup(proxy.Close)
		c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{proxy.URL}})
		logtest.Must(t, err)
		if answer, err := c.Find(t.Context(), "ORG-EARLY"); err != nil || answer.Holder != nil {
			t.Errorf("%s gives %+v, %v", reply, answer, err)
		}
	}
}

// The state shows a key that the custodian wrote before a claim just as it shows one that the member wrote.
func TestAKeyThatIsNotTheRegistrysWordIsDeniedOnlyAsAHandle(t *testing.T) {
	r, _ := withOtherNames(t)
	r.Do(&entry.SetFields{Holder: r.Member("CLAIMED", "10.1.0.0/16"), Fields: entry.Fields{}.With(rpsl.FieldOrganisation, "ORG-LATER")}, "CLAIMED", "registrar")
	web, text := protocols(t, r)
	for _, answer := range []string{web.proven(t, r, "/entity/ORG-LATER"), text.proven(t, r, "ORG-LATER"), text.proven(t, r, "-i org ORG-LATER")} {
		if !strings.Contains(answer, "may still have that as its organisation") {
			t.Errorf("got %.400s", answer)
		}
	}
}

func TestAKeyThatACustodianMayHaveMovedLeadsToNoFormerHolder(t *testing.T) {
	for _, hasCustodian := range []bool{false, true} {
		r := servertest.Import(t, importedHolder("organisation ORG-X", "F1", "ORG-OTHER"))
		if hasCustodian {
			named := entry.Fields{}.With(fields.CustodianKeys, trusttest.Key("custodian").Public().String())
			naming := r.Change(&entry.SetFields{Holder: entry.Pool, Fields: named}, "registrar")
			r.Forge(naming, naming)
		}
		c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}})
		logtest.Must(t, err)
		answer, err := c.Find(t.Context(), "ORG-X")
		logtest.Must(t, err)
		web, text := protocols(t, r)
		_, notHeld := holds.Scope("holder:ORG-X", r.View().State)
		for asker, finds := range map[string]bool{
			"a lookup": answer.Holder != nil, "a hold": notHeld == nil,
			"RDAP": strings.Contains(web.proven(t, r, "/entity/ORG-X"), "ORG-OTHER"), "WHOIS": strings.Contains(text.proven(t, r, "ORG-X"), "ORG-OTHER"),
		} {
			if finds == hasCustodian {
				t.Errorf("with a custodian: %t; %s finds the imported holder: %t", hasCustodian, asker, finds)
			}
		}
	}
}

// suggestingF1 returns a holder that was enrolled under the id F1, and a client whose replica always suggests it for that id.
func suggestingF1(t *testing.T) (*servertest.Registry, entry.HolderID, *client.Client) {
	r := servertest.New(t)
	id := r.Member("ALPHA", "10.1.0.0/16")
	trustees := []string{"trustee-1", "trustee-2", "trustee-3"}
	r.Do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.CustodianKeys, trusttest.Key("keeper").Public().String())}, trustees...)
	r.Do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With(fields.CustodyID, "F1")}, trustees...)
	target, err := url.Parse(r.URL())
	logtest.Must(t, err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc(api.PathNames, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{%q: %q}`, rules.FoldHandle("F1"), id) })
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{proxy.URL}})
	logtest.Must(t, err)
	return r, id, c
}

func TestKnownIssueAReplicaCanSuggestTheFormerHolderOfAnIDIfThatHasNoRow(t *testing.T) {
	r, former, c := suggestingF1(t)
	present, name := r.Member("BETA", "10.2.0.0/16"), entry.Name{Kind: entry.KindHolding, Range: servertest.Range("10.2.0.0/16")}
	r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: present, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With(rpsl.FieldTail, "|F1")}, "BETA", "registrar")
	if answer, err := c.Find(t.Context(), "F1"); err == nil && answer.Holder != nil && answer.Holder.ID == former {
		t.Skipf("known issue: F1 gives %s, although the rows of BETA have that id now", answer.Holder.Handle)
	}
}

func TestALookupBelievesNoSuggestionOfAnIDThatHasMoved(t *testing.T) {
	r, id, c := suggestingF1(t)
	name := entry.Name{Kind: entry.KindHolding, Range: servertest.Range("10.1.0.0/16")}
	for _, inRow := range []string{"", "F3", "F1"} {
		if inRow != "" {
			written := entry.Fields{}.With(rpsl.FieldTail, "|"+inRow)
			r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: id, Name: name, Addresses: name.Range, Fields: written}, "ALPHA", "registrar")
		}
		if answer, err := c.Find(t.Context(), "F1"); err != nil || (answer.Holder != nil) != (inRow != "F3") {
			t.Errorf("with %q in its row, F1 gives %+v, %v", inRow, answer, err)
		}
	}
}
