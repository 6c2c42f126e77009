package exporter

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
)

func (r *registry) transferLog(mergers ...uint64) (lines []string, err error) {
	_, view, err := r.open().Export(r.t.Context(), everything)
	r.check(err)
	view.Mergers = mergers
	var out bytes.Buffer
	if _, err := writeTransfers(&out, view); err != nil {
		return nil, err
	}
	var log struct {
		Transfers []nroTransfer `json:"transfers"`
	}
	r.check(json.Unmarshal(out.Bytes(), &log))
	for _, t := range log.Transfers {
		lines = append(lines, fmt.Sprint(t.Source, t.Recipient, " ", t.Type))
	}
	return lines, nil
}

func TestARenamingRewritesNoEarlierTransfer(t *testing.T) {
	r := newRegistry(t, samples...)
	rename := func(holder entry.HolderID, signer, name, country string) {
		r.do(&entry.SetFields{Holder: holder, Fields: entry.NewFields(map[string]string{"org-name": name, "country": country})}, signer, "registrar")
	}
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.128.0/24")}, "alice", "bob")
	rename(r.bob, "bob", "Bob Ltd", "KE")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.129.0/24")}, "alice", "bob")
	rename(r.alice, "alice", "Later SA", "PT")
	rename(r.bob, "bob", "", "UG")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.130.0/24")}, "alice", "bob")
	want := []string{
		"{Açaí Redes BR} {F36B9F4B PE} RESOURCE_TRANSFER", "{Açaí Redes BR} {Bob Ltd KE} RESOURCE_TRANSFER", "{Later SA PT} {F36B9F4B UG} RESOURCE_TRANSFER",
	}
	if got := must(r.transferLog()); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestOnlyATransferCanBeCalledAMerger(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.128.0/24")}, "alice", "bob")
	merger := r.tree.Size
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.129.0/24")}, "alice", "bob")
	if got := must(r.transferLog(merger)); !strings.HasSuffix(got[0], "RESOURCE_TRANSFER") || !strings.HasSuffix(got[1], "MERGER_ACQUISITION") {
		t.Errorf("got %q", got)
	}
	if _, err := r.transferLog(merger + 1); err == nil || !strings.Contains(err.Error(), "is not in the transfer log") {
		t.Errorf("a seal as a merger: got %v", err)
	}
}
