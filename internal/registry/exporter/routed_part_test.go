package exporter

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
)

func TestAPieceWithOnlyRoutesIsNoRow(t *testing.T) {
	r := servertest.New(t)
	whole, part := parse("10.1.0.0/22"), parse("10.1.3.0/24")
	alpha, beta := r.Member("ALPHA", whole.String()), r.Member("BETA", "10.2.0.0/22")
	r.Describe("ALPHA", entry.KindHolding, whole.String(), "descr", "whole")
	r.Do(&entry.Transfer{From: alpha, To: beta, Range: part}, "ALPHA", "BETA", "registrar")
	r.Do(&entry.Transfer{From: beta, To: alpha, Range: part}, "ALPHA", "BETA", "registrar")
	r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alpha, Name: inforce.Name(whole), Addresses: whole,
		Fields: entry.Fields{}.With("route-as64500", "max-length 22").WithMergeFlag()}, "ALPHA")
	s := r.View().State
	for _, row := range ownRecords(s, number.IPv4, s.Holdings(number.IPv4.All(), nil)) {
		if row.Overlaps(part) {
			t.Errorf("%s is taken for described", row.Range)
		}
	}
}
