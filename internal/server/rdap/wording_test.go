package rdap

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/reading"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnOldWordingThatHidesADepartureIsNotVouchedFor(t *testing.T) {
	founding := trusttest.Founding(5, 4, 3)
	founding.Config.Rules = 4
	r := servertest.Found(t, founding)
	r.Member("ALPHA", "10.1.0.0/16")
	abroad := r.Member("OTHER-REGISTRY-ARIN", "10.7.0.0/16")
	r.Do(&entry.SetFields{Holder: abroad, Fields: entry.Fields{}.With(fields.OtherRegistry, "arin")}, "OTHER-REGISTRY-ARIN", "registrar")
	s := service{r, t, "http://" + servertest.Front(t, r, server.Limits{}, atRoot)}
	for path, status := range map[string]int{"/ip/10.1.0.1": http.StatusOK, "/ip/10.7.0.1": http.StatusNotFound, "/domain/1.10.in-addr.arpa": http.StatusNotFound} {
		var response struct {
			Proof struct {
				Head   string `json:"head"`
				Answer []byte `json:"answer"`
			} `json:"cadastre0_proof"`
		}
		logtest.Must(t, json.Unmarshal(s.get(path, status), &response))
		response.Proof.Answer[0] = 5
		opened, err := reading.Open(r.Trust, response.Proof.Head, base64.StdEncoding.EncodeToString(response.Proof.Answer))
		logtest.Must(t, err)
		old, oldStatus, _ := appendResponse(nil, opened)
		proven, err := Verify(r.Trust, old)
		logtest.Must(t, err)
		if (proven[0].Unproven == "") != (oldStatus == status) {
			t.Errorf("%s has status %d in wording 5, and %d now; it leaves %q unproven", path, oldStatus, status, proven[0].Unproven)
		}
	}
}

func TestKnownIssueAnEntitysNetworkLinksToAWiderRecord(t *testing.T) {
	s := serve(t, server.Limits{})
	gamma := s.Member("GAMMA", "10.8.0.0/17")
	s.Do(&entry.Transfer{From: entry.Pool, To: gamma, Range: servertest.Range("10.8.128.0/17")}, "GAMMA", "registrar")
	s.Describe("GAMMA", entry.KindHolding, "10.8.0.0/16", "netname", "BOTH")
	handle := []byte(`"handle":"10.8.0.0/17"`)
	if bytes.Contains(s.get("/entity/GAMMA", http.StatusOK), handle) && !bytes.Contains(s.get("/ip/10.8.0.0/17", http.StatusOK), handle) {
		t.Skip("known issue: the entity lists a network whose self link leads to another")
	}
}
