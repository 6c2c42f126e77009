package recovery_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

func TestWitnessesThatJoinedLaterDoNotDateATheftAtTheFirstEntry(t *testing.T) {
	s, _, _ := breakIn(t)
	old := s.chain.Current().Config.Witnesses.Members[0]
	points := must(s.options.Client.Retained(t.Context(), old, s.chain, 0, s.Head.Size, 9))
	// All but three have nothing from before the second epoch.
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/retained") {
			return false
		}
		query := r.URL.Query()
		low := max(must(strconv.ParseUint(query.Get("low"), 10, 64)), s.Head.Size+1)
		if must(strconv.ParseUint(query.Get("high"), 10, 64)) < low {
			_, _ = w.Write([]byte("[]"))
			return true
		}
		query.Set("low", strconv.FormatUint(low, 10))
		r.URL.RawQuery = query.Encode()
		return false
	}, s.witnesses[3:]...)
	s.options = s.attempt("second")
	since := points[len(points)/2].Time.Add(time.Second)
	s.options.Ruling = &audit.Draft{Stolen: []audit.DraftTheft{{Key: s.Key(history.VictimKey).Public(), Since: &since}}}
	r, err := s.audit(t.Context())
	if err == nil {
		t.Fatalf("it is dated %+v", r.Findings.Dates)
	}
	if !strings.Contains(err.Error(), `give "from"`) {
		t.Error(err)
	}
}
