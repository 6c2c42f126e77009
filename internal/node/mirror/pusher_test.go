package mirror

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
)

// changeLeader gives the fixture a pusher that knows nothing of the mirror.
func (f *fixture) changeLeader() { f.pusher = NewPusher(f.url, trusttest.Key("log-1"), nil) }

func (f *fixture) saveEvidence() {
	f.t.Helper()
	change, key := f.evidence()
	f.save(change)
	if !f.holds(key) || !f.mirror.holds(f.signed().Tree) {
		f.t.Error("the mirror cosigned a round that it does not hold")
	}
}

func TestNewLeaderDoesNotSearchTheLogOfAMirrorThatIsUpToDate(t *testing.T) {
	f := setUp(t)
	f.saveEvidence()
	var searches atomic.Int32
	mirror := *f.handler.Load()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/log/") {
			searches.Add(1)
		}
		mirror.ServeHTTP(w, r)
	}))))
	f.changeLeader()
	f.saveEvidence()

	// The last leader may also have fed it the round that the next inherits.
	change, _ := f.evidence()
	_, err := f.try(change)
	must(t, err)
	f.changeLeader()
	f.save()
	if searches.Load() != 0 {
		t.Errorf("new leaders read the mirror's log %d times", searches.Load())
	}
}

func TestNewLeadersFirstPushFeedsAMirrorThatIsNotWhereItGuessed(t *testing.T) {
	for name, move := range map[string]func(*fixture){
		"wiped": func(f *fixture) {
			f.restart(func() { must(f.t, os.RemoveAll(f.config.Dir)) })
		},
		"holding another branch": func(f *fixture) {
			must(f.t, f.mirror.archive.Log.Append([][]byte{[]byte("never cosigned")}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.saveEvidence()
			f.saveEvidence()
			move(f)
			f.changeLeader()
			f.saveEvidence()
		})
	}
}
