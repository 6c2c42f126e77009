package member

import "testing"

func TestARouteLiesAcrossTheRecordOfAPartThatWasBoughtBack(t *testing.T) {
	const (
		describe = "record create 10.1.3.0/24 --holding descr=part --key ALICE.key"
		route    = "route add 10.1.0.0/22 AS64500 --key ALICE.key"
		parties  = " --key ALICE.key --key BOB.key --key registrar.key"
	)
	for _, order := range [][2]string{{describe, route}, {route, describe}} {
		d := newDesk(t)
		d.must("record create 10.1.0.0/22 --holding descr=whole --key ALICE.key")
		d.must("transfer 10.1.3.0/24 --to BOB" + parties)
		d.must("transfer 10.1.3.0/24 --to ALICE" + parties)
		d.must(order[0])
		d.must(order[1])
		d.must("route reverse 10.1.0.0/22 ns1.example.net --key ALICE.key")
		d.refuses("record edit 10.1.0.0/22 --holding descr=again --key ALICE.key", "would overlap")
		d.must("route reverse 10.1.0.0/22 none --key ALICE.key")
		d.must("route remove 10.1.0.0/22 AS64500 --key ALICE.key")
	}
}
