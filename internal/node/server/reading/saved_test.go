package reading_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/trust"
)

// Each folder has what a release answered in that wording, mostly where the next answers otherwise.
func TestAnOldAnswerOpensAndIsProvenOnlyIfTheNewestSaysTheSame(t *testing.T) {
	want := []string{
		"saved-v1/abuse.json", "saved-v10/network.json", "saved-v12/domain.txt", "saved-v12/entity.json", "saved-v12/network.json", "saved-v12/nobody.txt",
		"saved-v8/same-1.txt", "saved-v8/same-2.txt", "saved-v8/same-3.txt", "saved-v8/same.json",
	}
	files, _ := filepath.Glob("testdata/saved-*/*.*")
	var got []string
	for _, path := range files {
		file, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "trust"))
		chain, err := trust.Parse(file)
		if err != nil {
			t.Fatal(err)
		}
		answer, _ := os.ReadFile(path)
		verify := whois.Verify
		if rdap.Is(answer) {
			verify = rdap.Verify
		}
		proven, err := verify(chain, answer)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		if !slices.ContainsFunc(proven, func(p reading.Proven) bool { return p.Unproven != "" }) {
			got = append(got, strings.TrimPrefix(path, "testdata/"))
		}
		// Version 1 showed a later time than the cosignatures prove.
		if strings.Contains(path, "uneven") && strings.Contains(string(answer), proven[0].Cosigned) {
			t.Errorf("%s: the time that the answer shows, %s, is reported as proven", path, proven[0].Cosigned)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("of %d files, these are proven: %q", len(files), got)
	}
}

var proofStart = regexp.MustCompile(`(?:\n% proof: |"answer":")(.{4})`)

// inWording does what anyone who holds an answer can: it claims another wording for it.
func inWording(answer string, wording byte) string {
	at := proofStart.FindStringSubmatchIndex(answer)[2]
	start, _ := base64.StdEncoding.DecodeString(answer[at : at+4])
	start[0] = wording
	return answer[:at] + base64.StdEncoding.EncodeToString(start) + answer[at+4:]
}

func TestNoOldWordingGetsAnAlteredAnswerProven(t *testing.T) {
	r := servertest.Sample(t)
	abroad := r.Member("OTHER-REGISTRY-ARIN", "10.7.0.0/16")
	r.Do(&entry.SetFields{Holder: abroad, Fields: entry.Fields{}.With(fields.OtherRegistry, "arin")}, "OTHER-REGISTRY-ARIN", "registrar")
	web, text := protocols(t, r)
	for _, c := range []struct {
		protocol
		query, old, altered string
	}{
		{text, "-r 10.7.0.1", "% This holder's numbers have left for another registry: arin.\n\n", ""},
		{text, "-M 10.1.0.0/16", "netname:        FARM\n", ""},
		{text, "-b 10.1.1.5", "abuse@shop", "abuse@alpha"},
		{text, "nobody", "% proof: ", "org: NOBODY\n% proof: "},
		{web, "/ip/10.7.0.1", `"errorCode":404,`, ""},
		{web, "/entity/alpha", `"networks":`, `"other":`},
	} {
		answer := c.ask(c.query)
		for wording := byte(1); wording < reading.Wording; wording++ {
			old := inWording(answer, wording)
			if proven, err := c.verify(r.Trust, []byte(old)); err != nil || proven[0].Unproven != "" {
				t.Errorf("%s, unaltered in wording %d: %+v, %v", c.query, wording, proven, err)
			}
			if proven, err := c.verify(r.Trust, []byte(strings.Replace(old, c.old, c.altered, 1))); err != nil || proven[0].Unproven == "" {
				t.Errorf("%s, altered in wording %d: %+v, %v", c.query, wording, proven, err)
			}
		}
		if _, err := c.verify(r.Trust, []byte(strings.Replace(answer, c.old, c.altered, 1))); err == nil {
			t.Errorf("%s, altered in the newest wording, is not refused", c.query)
		}
	}
}
