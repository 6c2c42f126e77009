package setaside

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestABadQuestionIsRefusedAtOnce(t *testing.T) {
	handler := Handler(Node{Chain: func() *trust.Chain { return trusttest.Found(t, trusttest.Founding(4, 3, 1)) }})
	holder := "holder=" + entry.Pool.String()
	for target, want := range map[string]int{
		"2/index?" + holder + "&from=0&limit=9":                                       http.StatusNotFound,
		"1/entries?indexes=0":                                                         http.StatusNotFound,
		"2/index?" + holder + "&from=0&limit=999999":                                  http.StatusBadRequest,
		"2/index?holder=ALICE&from=0&limit=9":                                         http.StatusBadRequest,
		"2/index?from=0&limit=9&numbers=" + strings.Repeat("AS1,", MaxRanges) + "AS1": http.StatusBadRequest,
		"2/entries?indexes=":                                                          http.StatusBadRequest,
		"2/entries?indexes=" + strings.Repeat("1,", MaxEntries) + "1":                 http.StatusBadRequest,
	} {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path+target, nil))
		if w.Code != want {
			t.Errorf("%.60s: status %d, want %d", target, w.Code, want)
		}
	}
}

func TestWorkIsSharedAndAFailureIsTriedAgainOnlyAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m memo[int]
		var tries atomic.Int64
		const takes = waitFor + time.Second
		failure := errors.New("no disk")
		ask := func(want error) {
			t.Helper()
			_, err := m.get(t.Context(), &trust.Record{Epoch: 2}, func() (int, error) {
				if time.Sleep(takes); tries.Add(1) == 1 {
					return 0, failure
				}
				return 7, nil
			})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		ask(errBusy)
		ask(failure)
		ask(failure)
		time.Sleep(retryAfter*takes + time.Second)
		ask(errBusy)
		ask(nil)
		if ask(nil); tries.Load() != 2 {
			t.Errorf("the work was done %d times", tries.Load())
		}
	})
}

func FuzzAQuestionSurvivesItsTarget(f *testing.F) {
	f.Add("numbers=10.0.0.0/8,AS1-AS9,2001:db8::/32&from=3&limit=9")
	f.Add("holder=" + entry.Pool.String() + "&from=0&limit=0")
	f.Fuzz(func(t *testing.T, query string) {
		values, _ := url.ParseQuery(query)
		q, err := parseQuestion(values)
		if err != nil {
			return
		}
		target, err := url.Parse(q.Target(2))
		if err != nil {
			t.Fatal(err)
		}
		if again, err := parseQuestion(target.Query()); err != nil || !reflect.DeepEqual(q, again) {
			t.Errorf("%+v came back as %+v: %v", q, again, err)
		}
	})
}
