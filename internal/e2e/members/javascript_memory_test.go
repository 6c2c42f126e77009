package members

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestJavaScriptDoesNotGoBackAfterARestart(t *testing.T) {
	t.Parallel()
	honest, memory := servertest.New(t), t.TempDir()
	behind, fork := honest.Clone(), honest.Clone()
	policy := string(honest.View().Chain.Current().Policy())
	add := func(r *servertest.Registry, n int) {
		r.Submit(t.Context(), []server.Submission{{Change: addition(r, n)}})
	}
	sizeAt := func(r *servertest.Registry) string { // each time in a new process
		return evaluate(t, `async (url, policy, memory) => {
			process.env.CADASTRE_MEMORY = memory;
			const client = new Client(url, policy);
			await client.holderOf('AS1');
			return String(client.head.size);
		}`, r.URL(), policy, memory)
	}
	for n := 1; n <= 2; n++ {
		add(honest, n)
		newest := fmt.Sprint("^", honest.View().Tree.N, "$")
		expect(t, "a newer checkpoint", sizeAt(honest), newest)
		expect(t, "the same checkpoint", sizeAt(honest), newest)
		expect(t, "an older checkpoint", sizeAt(behind), "^throws")
		add(behind, n)
	}
	add(fork, 11)
	add(fork, 12)
	expect(t, "another of the same size", sizeAt(fork), "not one history")
	add(fork, 13)
	expect(t, "a longer fork", sizeAt(fork), "not one history")
}
