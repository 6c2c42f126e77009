package members

import (
	"strconv"
	"testing"

	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
)

// See journal/bugs/javascript-example-forgets-its-checkpoint.md.
func TestKnownIssueTheJavaScriptExampleGoesBackAfterARestart(t *testing.T) {
	t.Parallel()
	ahead, behind := servertest.New(t), servertest.New(t)
	ahead.Submit(t.Context(), []server.Submission{{Change: addition(ahead, 1)}})
	policy := string(ahead.View().Chain.Current().Policy())
	sizeAt := func(r *servertest.Registry) (int, error) { // each time in a new process
		return strconv.Atoi(evaluate(t, `async (url, policy) => {
			const client = new Client(url, policy);
			await client.holderOf('AS1');
			return String(client.head.size);
		}`, r.URL(), policy))
	}
	first, err := sizeAt(ahead)
	if err != nil {
		t.Fatal(err)
	}
	if second, err := sizeAt(behind); err == nil && second < first {
		t.Skipf("known issue: it takes a checkpoint of %d entries after one of %d", second, first)
	}
}
