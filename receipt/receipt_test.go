package receipt_test

import (
	"bytes"
	"encoding/base64"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// samples returns a change's receipt and an answer's, from after a recovery.
func samples(t testing.TB) (r *servertest.Registry, change, answer []byte) {
	r = servertest.New(t)
	r.Recover(nil)
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}}))
	defer c.Close()
	// The stamp is fixed, so that every fuzzing process builds the same log.
	addition := r.Change(&entry.AddNumbers{Range: servertest.Range("AS64496")}, "registrar")
	saved := must(c.Submit(t.Context(), &client.Change{Change: addition}))
	return r, saved.Marshal(), must(c.Find(t.Context(), "AS64496")).Receipt().Marshal()
}

func verify(chain *trust.Chain, file []byte) (*receipt.Proven, error) {
	r, err := receipt.Parse(file)
	if err != nil {
		return nil, err
	}
	return r.Verify(chain)
}

func TestReceiptsVerifyWithTheFoundingAloneEvenAfterBeingMailed(t *testing.T) {
	r, change, answer := samples(t)
	saved, found := must(verify(r.Trust, change)), must(verify(r.Trust, answer))
	if saved.Kind != receipt.KindChange || saved.Says != "add AS64496 to the pool" || !slices.Equal(saved.Signers, []sig.PublicKey{trusttest.Key("registrar").Public()}) {
		t.Errorf("the change's receipt proves %+v", saved)
	}
	if found.Kind != receipt.KindAnswer || found.Answer.Holder.ID != entry.Pool || found.LaterRecovery != 0 {
		t.Errorf("the answer's receipt proves %+v", found)
	}
	mailed := []byte("\ufeff" + strings.ReplaceAll(string(change), "\n", " \r\n") + "\r\n")
	if !receipt.Is(mailed) || !reflect.DeepEqual(must(verify(r.Trust, mailed)), saved) {
		t.Error("line ends changed the result")
	}
	r.Recover(nil)
	if later := must(verify(r.View().Chain, change)); later.LaterRecovery != 3 {
		t.Errorf("a later recovery goes unmentioned: %s", later.Describe())
	}
}

func TestAlteredReceiptIsRejected(t *testing.T) {
	r, change, answer := samples(t)
	for name, alter := range map[string]func(*receipt.Receipt){
		"entry":       func(r *receipt.Receipt) { r.Entry[len(r.Entry)-1] ^= 1 },
		"index":       func(r *receipt.Receipt) { r.Index-- },
		"proof":       func(r *receipt.Receipt) { r.Proof = r.Proof[1:] },
		"no records":  func(r *receipt.Receipt) { r.Records = nil },
		"2 trustees":  func(r *receipt.Receipt) { r.Records[0].Signatures = r.Records[0].Signatures[:2] },
		"3 witnesses": func(r *receipt.Receipt) { r.Checkpoint.Signatures = slices.Delete(r.Checkpoint.Signatures, 1, 3) },
		"query":       func(r *receipt.Receipt) { r.Query = "10.0.0.1" },
	} {
		for _, file := range [][]byte{change, answer} {
			altered := must(receipt.Parse(file))
			if alter(altered); func() error { _, err := verify(r.Trust, altered.Marshal()); return err }() == nil {
				t.Errorf("%s: accepted", name)
			}
		}
	}
	if _, err := verify(trusttest.Found(t, trusttest.Founding(7, 5, 3)), change); err == nil {
		t.Error("accepted under another registry's trust file")
	}
	lines := strings.Split(string(change), "\n")
	lines[1] = "extra " + base64.StdEncoding.EncodeToString([]byte(`{"version":2}`))
	if _, err := receipt.Parse([]byte(strings.Join(lines, "\n"))); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("an unknown version: %v", err)
	}
}

func TestAReceiptThatTheSpecsForbidIsRejected(t *testing.T) {
	r, change, _ := samples(t)
	signatures := must(receipt.Parse(change)).Checkpoint.Signatures
	forged := signatures[1]
	forged.Data = make([]byte, len(forged.Data))

	// With two padding characters, the digit before them has four spare bits, which must be zero.
	line := strings.Split(string(change), "\n")[1]
	extra := must(base64.StdEncoding.DecodeString(strings.TrimPrefix(line, "extra ")))
	for len(extra)%3 != 1 {
		extra = append(extra, ' ')
	}
	padded := []byte("extra " + base64.StdEncoding.EncodeToString(extra))
	must(verify(r.Trust, bytes.Replace(change, []byte(line), padded, 1)))
	padded[len(padded)-3]++

	for name, file := range map[string][]byte{
		"the log's line twice":    slices.Concat(change, signatures[0].Line()),
		"a witness's line twice":  slices.Concat(change, signatures[1].Line()),
		"a false second line":     slices.Concat(change, forged.Line()),
		"base64 with a CR":        bytes.Replace(change, []byte("extra "), []byte("extra \r"), 1),
		"base64 with a spare bit": bytes.Replace(change, []byte(line), padded, 1),
	} {
		if _, err := verify(r.Trust, file); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAnOutsideLibraryAcceptsTheProof(t *testing.T) {
	r, change, _ := samples(t)
	epoch := r.View().Chain.Current()
	policy, err := torchwood.ParsePolicy(epoch.Policy())
	if err != nil {
		t.Fatal(err)
	}
	if err := torchwood.VerifyProof(policy, tlog.RecordHash(must(receipt.Parse(change)).Entry), change); err != nil {
		t.Error(err)
	}
}

func FuzzParse(f *testing.F) {
	r, change, answer := samples(f)
	f.Add(change)
	f.Add(answer)
	f.Fuzz(func(t *testing.T, file []byte) {
		parsed, err := receipt.Parse(file)
		if err != nil {
			return
		}
		if _, err := parsed.Verify(r.Trust); err == nil && !bytes.Equal(parsed.Entry, must(r.Entries(int64(parsed.Index), 1))[0]) {
			t.Errorf("proved an entry that is not in the log")
		}
	})
}

func TestAKeyThatSignsTwiceIsShownOnce(t *testing.T) {
	e := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	change := &entry.Change{Op: &entry.AddNumbers{Range: servertest.Range("10.0.0.0/8")}}
	change.Sign(trusttest.Key("registrar"))
	change.Signatures = append(change.Signatures, change.Signatures[0])
	tree := checkpoint.Tree{Size: 1, Root: merkle.Leaf(change.Bytes())}
	signed := trusttest.Cosign(trusttest.Sign(e.Current(), tree), time.Unix(1e9, 0), e.Current().Config.Cosigners()...)
	if proven := must((&receipt.Receipt{Entry: change.Bytes(), Checkpoint: signed}).Verify(e)); len(proven.Signers) != 1 {
		t.Errorf("signed by %v", proven.Signers)
	}
}
