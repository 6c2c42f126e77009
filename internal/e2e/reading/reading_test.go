package reading

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/demo"
)

func TestRecoveredRegistryIsReadWithProofs(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("CADASTRE_MEMORY", filepath.Join(dir, "memory"))
	story := must(demo.Run(t.Context(), demo.Options{Dir: dir, Seed: 1, Narration: io.Discard}))
	binary := must(cluster.FindBinary(t.Context(), dir))
	nodes := must(cluster.Up(t.Context(), cluster.Options{Dir: dir, Binary: binary}))
	defer nodes.Down() //nolint:errcheck // the test is over
	cadastre := func(command string, args ...string) (string, error) {
		out, err := exec.CommandContext(t.Context(), binary, append([]string{command, "--trust", story.Trust}, args...)...).CombinedOutput()
		return string(out), err
	}

	quarantine := must(certificate.Parse(must(os.ReadFile(story.Certificate)))).Quarantine
	forged := quarantine[len(quarantine)/2].Index
	c := must(client.Open(story.Trust, client.Options{}))
	defer c.Close()
	stolen, _ := entry.Addresses(must(entry.ParseChange(must(c.Entry(t.Context(), forged)).Entry)).Op)
	saved := filepath.Join(dir, "saved")
	var shown struct{ Items []struct{ Index uint64 } }
	if err := json.Unmarshal([]byte(must(cadastre("history", "--all", "--json", "--save", saved, stolen.String()))), &shown); err != nil {
		t.Fatal(err)
	}
	h := must(history.Verify(c.Chain(), must(os.ReadFile(saved))))
	for i, item := range h.Items {
		if item.Index != shown.Items[i].Index || item.Standing == history.Unknown || (item.Verdict == nil) != (quarantine.Find(item.Index) == nil) {
			t.Errorf("entry %d is %s", item.Index, item.Standing)
		}
	}
	if !slices.ContainsFunc(h.Items, func(item history.Item) bool { return item.Index == forged && item.Standing == history.SetAside }) {
		t.Errorf("the forgery, entry %d, is not shown as set aside", forged)
	}
	if out, err := cadastre("verify", saved); err != nil || !strings.Contains(out, "SET ASIDE") || !strings.Contains(out, "[imported") {
		t.Errorf("%v: %s", err, out)
	}

	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(must(cadastre("history", stolen.String())), "UTC, by the witnesses' clocks"); {
		if time.Now().After(deadline) { // on a busy machine the witnesses may miss the command's limit
			t.Fatal("the history shows no date")
		}
	}

	// Without --save, a long history is taken a page at a time.
	dates := regexp.MustCompile(`\n  logged .*|,"logged":\{[^}]*\}`) // they depend on which witnesses answer
	undated := func(args ...string) string { return dates.ReplaceAllString(must(cadastre("history", args...)), "") }
	for _, format := range []string{"--json=false", "--json"} {
		long := []string{format, "--limit", "2100", "0.0.0.0/0"}
		if paged, whole := undated(long...), undated(append(long, "--save", saved)...); paged != whole || strings.Count(paged, "set-aside")+strings.Count(paged, "SET ASIDE") <= history.MaxLimit {
			t.Errorf("with %s, the history has %d bytes in pages and %d whole, or is short", format, len(paged), len(whole))
		}
	}

	address, replica := stolen.Family.Format(stolen.First), nodes.Replicas[0]
	holder := must(c.Find(t.Context(), address)).Holder.Handle
	response := must(http.Get(replica.RDAP + "/ip/" + address)) //nolint:bodyclose // it is, through must
	defer response.Body.Close()
	conn := must(net.Dial("tcp", replica.WHOIS))
	defer conn.Close()
	must(io.WriteString(conn, address+"\r\n"))
	for i, answer := range []string{string(must(io.ReadAll(response.Body))), string(must(io.ReadAll(conn)))} {
		t.Logf("answer %d has %d bytes", i, len(answer))
		for text, valid := range map[string]bool{strings.Replace(answer, holder, "THIEF", 1): false, answer: true} {
			if err := os.WriteFile(saved, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			if out, err := cadastre("verify", "--json", saved); (err == nil) != valid || valid && !strings.Contains(out, `"2:`) {
				t.Errorf("answer %d, which is valid: %t: %v: %s", i, valid, err, out)
			}
		}
	}
}
