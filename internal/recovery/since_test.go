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
	t.Run("all in a later epoch", func(t *testing.T) { dateWithNewcomers(t, 0) })
	t.Run("and one with a new disk in the first", func(t *testing.T) { dateWithNewcomers(t, 1) })
}

func dateWithNewcomers(t *testing.T, newDisks int) {
	s, _, _ := breakIn(t)
	witnesses := s.chain.Current().Config.Witnesses
	points := must(s.options.Client.Retained(t.Context(), witnesses.Members[0], s.chain, 0, s.Head.Size, 9))
	// One too few remember the time. The others have nothing from before the second epoch, or before their new disk.
	old := witnesses.Credible() - 1
	forgetBefore(s.Head.Size, s.witnesses[old:old+newDisks]...)
	forgetBefore(s.Head.Size+1, s.witnesses[old+newDisks:]...)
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

// forgetBefore has witnesses retain no checkpoint of less than a size.
func forgetBefore(size uint64, witnesses ...*node) {
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/retained") {
			return false
		}
		query := r.URL.Query()
		low := max(must(strconv.ParseUint(query.Get("low"), 10, 64)), size)
		if must(strconv.ParseUint(query.Get("high"), 10, 64)) < low {
			_, _ = w.Write([]byte("[]"))
			return true
		}
		query.Set("low", strconv.FormatUint(low, 10))
		r.URL.RawQuery = query.Encode()
		return false
	}, witnesses...)
}
