package trust_test

import (
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A node builds its chain from the founding on, out of its disk's records or a peer's.
func TestAddressOutlastsTheRecordsOfItsOwnFile(t *testing.T) {
	const address = "https://third.example"
	founded := tt.Found(t, tt.Founding(4, 3, 3))
	moving := func(url string) *trust.Record {
		r := tt.Recovery(founded.Current(), tt.NewLog(10, 10).Tree(10))
		r.Config = r.Config.Clone()
		r.Config.Mirrors.Members[0].URL = url
		return tt.Extend(t, founded, r).Current().Record
	}
	inFile, rival := moving("https://second.example"), moving("https://rival.example")
	name := inFile.Config.Mirrors.Members[0].Name
	whole, _ := founded.Extend(inFile)
	file, err := trust.Parse(whole.WithAddresses(trust.Addresses{Cosigners: map[string]string{name: address}}).Marshal())
	if err != nil {
		t.Fatal(err)
	}
	for record, want := range map[*trust.Record]string{inFile: address, rival: "https://rival.example"} {
		rebuilt, err := file.UpTo(1).Extend(record)
		if err != nil {
			t.Fatal(err)
		}
		if got := rebuilt.Current().Config.Mirrors.Members[0].URL; got != want {
			t.Errorf("the mirror is called at %s, and not at %s", got, want)
		}
	}
}
