package interop

import (
	"errors"
	"net"
	"net/url"
	"testing"

	openrdap "github.com/openrdap/rdap"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/rdap"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestOpenRDAPReadsOurAnswers(t *testing.T) {
	registry := servertest.Sample(t)
	base := &url.URL{Scheme: "http", Host: servertest.Front(t, registry, server.Limits{}, func(ln net.Listener) server.Frontend { return rdap.Frontend(ln, "") })}
	// Naming the server keeps the client from looking for one.
	ask := func(request *openrdap.Request) (openrdap.RDAPObject, error) {
		response, err := new(openrdap.Client).Do(request.WithServer(base).WithContext(t.Context()))
		if response == nil || len(response.HTTP) != 1 {
			t.Fatalf("%s: %v", request.Query, err)
		}
		if _, err := rdap.Verify(registry.Trust, response.HTTP[0].Body); err != nil {
			t.Errorf("%s: %v", request.Query, err)
		}
		return response.Object, err
	}

	object, err := ask(openrdap.NewIPRequest(net.ParseIP("10.1.32.9")))
	if n, ok := object.(*openrdap.IPNetwork); !ok || n.Name != "FARM" || n.StartAddress != "10.1.32.0" || n.EndAddress != "10.1.32.255" ||
		n.ParentHandle != "10.1.0.0/16" || n.Entities[0].VCard.Name() != "Alpha Networks" || n.DecodeData.Value("cidr0_cidrs") == nil {
		t.Errorf("ip: %+v, %v", object, err)
	}
	_, block, _ := net.ParseCIDR("2001:db8:1::/56")
	object, err = ask(openrdap.NewIPNetRequest(block))
	if n, ok := object.(*openrdap.IPNetwork); !ok || n.Name != "SIX" || n.IPVersion != "v6" {
		t.Errorf("prefix: %+v, %v", object, err)
	}
	object, err = ask(openrdap.NewAutnumRequest(64497))
	if a, ok := object.(*openrdap.Autnum); !ok || *a.StartAutnum != 64496 || *a.EndAutnum != 64499 || a.Entities[0].Handle != "ALPHA" {
		t.Errorf("autnum: %+v, %v", object, err)
	}
	object, err = ask(openrdap.NewEntityRequest("alpha"))
	if e, ok := object.(*openrdap.Entity); !ok || len(e.Networks) != 2 || len(e.Autnums) != 1 || e.VCard.Email() != "abuse@alpha.example" {
		t.Errorf("entity: %+v, %v", object, err)
	}
	object, err = ask(openrdap.NewHelpRequest())
	if h, ok := object.(*openrdap.Help); !ok || len(h.Notices) != 4 {
		t.Errorf("help: %+v, %v", object, err)
	}
	_, err = ask(openrdap.NewAutnumRequest(1))
	if failure, ok := errors.AsType[*openrdap.ClientError](err); !ok || failure.Type != openrdap.ObjectDoesNotExist {
		t.Errorf("an absent autnum: %v", err)
	}
}
