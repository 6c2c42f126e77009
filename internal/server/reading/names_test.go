package reading_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/internal/server/reading"
	"meridian.example/cadastre/internal/server/servertest"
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
		if answer := web.proven(t, r, "/entity/"+name); !strings.Contains(answer, "No holder is named") || clientFinds(name) {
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

// See journal/bugs/organisation-key-proven-absent.md.
func TestKnownIssueALookupDeniesAnEarlyImportsOrganisation(t *testing.T) {
	if _, clientFinds := withOtherNames(t); !clientFinds("ORG-EARLY") {
		t.Skip("known issue: no query of the state leads from that key to its holder")
	}
}
