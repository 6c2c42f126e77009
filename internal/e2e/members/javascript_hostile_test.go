package members

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// evaluate returns what a JavaScript function gives for args, or "throws" and the reason.
func evaluate(t *testing.T, function string, args ...any) string {
	t.Helper()
	list, err := json.Marshal(args)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(node(t, "--input-type=module", "--eval", fmt.Sprintf(`
		import { Client } from './client.mjs';
		import { base64, checkCheckpoint } from './log.mjs';
		import { holderOf } from './state.mjs';
		import { number } from './change.mjs';
		try { console.log(await (%s)(...%s)); } catch (e) { console.log('throws', e.message); }`, function, list)))
}

func expect(t *testing.T, name, got, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(got) {
		t.Errorf("%s: got %q, want %s", name, got, pattern)
	}
}

// lying passes on a replica's replies, and edits those to one path.
func lying(t *testing.T, replica, path string, edit func([]byte) []byte) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(replica, "http://")})
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Request.URL.Path != path {
			return nil
		}
		body, err := io.ReadAll(resp.Body)
		resp.Body = io.NopCloser(bytes.NewReader(edit(body)))
		resp.Header.Del("Content-Length")
		return err
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	return front.URL
}

func editResult(t *testing.T, edit func(*api.Result)) func([]byte) []byte {
	return func(body []byte) []byte {
		var reply api.SubmitReply
		if err := json.Unmarshal(body, &reply); err != nil {
			t.Error(err)
		}
		edit(&reply.Results[0])
		body, _ = json.Marshal(reply)
		return body
	}
}

func addition(r *servertest.Registry, n int) *entry.Change {
	return r.Change(&entry.AddNumbers{Range: servertest.Range(fmt.Sprint("AS", n))}, "registrar")
}

func TestJavaScriptBelievesOnlyTheProofOfWhatARecoverySetAside(t *testing.T) {
	t.Parallel()
	r, dir := servertest.New(t), t.TempDir()
	var changes []*entry.Change
	var list verdict.List
	for i := range 7 { // the odd ones are set aside
		c := addition(r, 1+i)
		changes = append(changes, c)
		if saved := r.Submit(t.Context(), []server.Submission{{Change: c}})[0]; i%2 == 1 {
			list = append(list, verdict.Verdict{Index: uint64(saved.Index), ID: c.ID(), Class: verdict.Voided, Fault: rules.Voided})
		}
	}
	list[1].Class, list[1].Fault, list[1].ReliedOn = verdict.Dependent, rules.NotHeld, []uint64{list[0].Index, 300}
	for _, text := range []string{"AS7", "AS9-AS12", "0.0.0.0/0", "10.0.0.0/9", "10.0.0.1-10.0.0.5", "::ffff:10.0.0.1", "2001:db8::/35", "3fff::-3fff::2"} {
		list[1].Skipped = append(list[1].Skipped, servertest.Range(text))
	}
	if err := archive.PutQuarantine(dir, list); err != nil {
		t.Fatal(err)
	}
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdict.List{}.Root() })
	submit := func(replica string, c *entry.Change) string {
		return evaluate(t, `async (url, policy, entry) => {
			const result = await new Client(url, policy).submit(base64(entry));
			return [result.outcome, Boolean(result.set_aside), result.reason].join(' ');
		}`, replica, string(r.View().Chain.Current().Policy()), c.Bytes())
	}
	expect(t, "no verdicts", submit(r.URL(), changes[1]), "^saved false")

	r.Recover(func(record *trust.Record) { record.QuarantineRoot = list.Root() })
	r.Recover(func(record *trust.Record) {
		record.Kind, record.Pool, record.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
		if err := record.SetEdge(r); err != nil || record.Version() != 3 {
			t.Fatal("no record of version 3:", err)
		}
	})
	honest := servertest.Serve(t, r, server.Config{Index: logindex.New(dir, nil)})
	flipped := lying(t, honest, api.PathSubmit, editResult(t, func(r *api.Result) { r.SetAside, r.Reason = !r.SetAside, "all is well" }))
	for i, c := range append(changes, addition(r, 100)) {
		want := map[int]string{1: "^saved true .*wholly", 3: "^saved true .*in part", 5: "^saved true .*voided"}[i]
		if want == "" {
			want = "^saved false$"
		}
		expect(t, fmt.Sprint("change ", i), submit(flipped, c), want)
	}

	around := history.NewQuarantine(list).Around
	for name, lie := range map[string]func(*api.Result){
		"withheld":       func(r *api.Result) { r.Quarantine = nil },
		"emptied":        func(r *api.Result) { r.Quarantine = &history.Neighbours{} },
		"those before":   func(r *api.Result) { r.Quarantine = around(list[0].Index) },
		"those after":    func(r *api.Result) { r.Quarantine = around(list[2].Index) },
		"another fault":  func(r *api.Result) { r.Quarantine.Verdicts[0].Fault = rules.NoRecord },
		"another's":      func(r *api.Result) { r.Quarantine.Verdicts[0].Index++ },
		"a smaller tree": func(r *api.Result) { r.Quarantine = around(list[0].Index); r.Quarantine.Size = 1 },
		"skipped over": func(r *api.Result) {
			first, last := around(list[0].Index), around(list[2].Index)
			first.Verdicts, first.Proofs = append(first.Verdicts, last.Verdicts...), append(first.Proofs, last.Proofs...)
			r.Quarantine = first
		},
	} {
		expect(t, name, submit(lying(t, honest, api.PathSubmit, editResult(t, lie)), changes[3]), "^throws .*(quarantine|proof)")
	}
	for name, lie := range map[string]func([]byte) []byte{
		"no records":   func([]byte) []byte { return nil },
		"only upkeep":  func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("kind recovery"), []byte("kind upkeep")) },
		"an early end": func(b []byte) []byte { return regexp.MustCompile(`head \d+`).ReplaceAll(b, []byte("head 1")) },
	} {
		expect(t, name, submit(lying(t, honest, api.PathEpochs, lie), changes[3]), "^throws .*record of epoch")
	}
}

func TestJavaScriptTakesNoRefusalForTheEndOfADoubt(t *testing.T) {
	t.Parallel()
	r := servertest.New(t)
	for first, want := range map[api.Outcome]string{api.Refused: "refused refused", api.Unknown: "unknown unknown", "done": "unknown unknown", api.Saved: "threw unknown"} {
		var asked atomic.Bool
		liar := lying(t, r.URL(), api.PathSubmit, editResult(t, func(r *api.Result) {
			if *r = (api.Result{Outcome: api.Refused}); !asked.Swap(true) {
				r.Outcome = first
			}
		}))
		expect(t, string(first), evaluate(t, `async (url, policy, entry) => {
			const client = new Client(url, policy);
			const send = () => client.submit(base64(entry)).then((result) => result.outcome, () => 'threw');
			return await send() + ' ' + await send();
		}`, liar, string(r.Trust.Current().Policy()), addition(r, 1).Bytes()), "^"+want+"$")
	}
}

func TestJavaScriptRefusesTheCheckpointsThatGoDoes(t *testing.T) {
	t.Parallel()
	r := servertest.New(t)
	head := r.View()
	r.Recover(nil)
	epoch := r.View().Chain.Current()
	cosign := func(tree checkpoint.Tree) *checkpoint.Signed {
		return trusttest.Cosign(trusttest.Sign(epoch, tree), time.Now(), epoch.Config.Cosigners()...)
	}
	spoilt := cosign(checkpoint.Tree{Size: 100})
	spoilt.Signatures[1].Data[20] ^= 1
	policy := string(epoch.Policy())
	expect(t, "a bad cosignature", evaluate(t, "checkCheckpoint", policy, string(spoilt.Bytes())), "^throws .*is bad")

	// The old epoch's last tree and seal, signed again under the new one's name.
	old := *head
	old.Epoch, old.Chain = epoch.Number, r.View().Chain
	old.Checkpoint = cosign(epoch.Record.Head).Bytes()
	expect(t, "a tree from before the epoch", evaluate(t, "(url, policy) => new Client(url, policy).holderOf('10.0.0.1')",
		servertest.Serve(t, misview{r, &old}, server.Config{}), policy), "^throws .*before its epoch")
}

// misview is a replica that serves another view than its log's.
type misview struct {
	*servertest.Registry
	view *server.View
}

func (m misview) View() *server.View { return m.view }

func TestJavaScriptRefusesAStateThatGoDoes(t *testing.T) {
	t.Parallel()
	holder := entry.HolderID{7}
	item := func(kind byte, numbers string, body []byte) []byte {
		return codec.AppendBytes(servertest.Range(numbers).Append([]byte{kind}), body)
	}
	held := func(numbers string) []byte { return item(2, numbers, holder[:]) }
	for name, c := range map[string]struct {
		buckets map[int][]byte // by the length of a prefix of 10.0.0.1
		after   []byte
		want    string
	}{
		"sound":          {buckets: map[int][]byte{8: slices.Concat(item(0, "10.0.0.0/8", []byte{1}), held("10.0.0.0/8"))}, want: "^070{62}$"},
		"padded":         {buckets: map[int][]byte{8: held("10.0.0.0/8")}, after: []byte{0}, want: "^throws .*follow its end"},
		"filed too high": {buckets: map[int][]byte{8: held("10.0.0.0/16")}, want: "^throws .*filed"},
		"filed too low":  {buckets: map[int][]byte{16: held("10.0.0.0/8")}, want: "^throws .*filed"},
		"out of order":   {buckets: map[int][]byte{8: slices.Concat(held("10.0.0.0/8"), item(0, "10.0.0.0/8", []byte{1}))}, want: "^throws .*malformed"},
		"an empty item":  {buckets: map[int][]byte{8: item(2, "10.0.0.0/8", nil)}, want: "^throws .*malformed"},
		"overlapping":    {buckets: map[int][]byte{8: held("10.0.0.9-10.200.0.0"), 16: held("10.0.0.0/16")}, want: "^throws .*overlap"},
		"no such holder": {buckets: map[int][]byte{8: item(2, "10.0.0.0/8", make([]byte, 32))}, want: "^throws .*missing holder"},
	} {
		address, holderKey := []byte{byte(number.IPv4), 10, 0, 0, 1}, trie.Whole(append([]byte{0x80}, holder[:]...))
		txn := trie.Tree{}.Begin()
		txn.Put(holderKey, []byte{1})
		for bits, bucket := range c.buckets {
			txn.Put(trie.Key{Bytes: address[:1+bits/8], Bits: 8 + bits}, bucket)
		}
		tree := txn.Commit()
		var reader trie.Reader
		reader.Trace(tree)
		reader.Path(trie.Whole(address), func(trie.Key, []byte) bool { return true })
		reader.Get(holderKey)
		root := tree.Root()
		expect(t, name, evaluate(t, "(root, proof) => holderOf(base64(root), base64(proof), '10.0.0.1')", root[:], append(reader.AppendProof(nil), c.after...)), c.want)
	}
}

func TestJavaScriptTakesNoOtherTextForANumber(t *testing.T) {
	t.Parallel()
	expect(t, "those taken", evaluate(t, `(...texts) => texts.filter((text) => { try { return number(text); } catch {} }).join(' ')`,
		"10.0.0.0/8", "10.0.0.256", "10.1", "AS4294967296", "AS1.10", "AS", "2001:db8::/32", "fe80::1%lo", "AS7", "::", "10.0.0.1"), `^AS7 :: 10\.0\.0\.1$`)
}
