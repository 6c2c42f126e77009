package cli

import (
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAFencesReasonDoesNotMakeACertificatePassForAnotherFile(t *testing.T) {
	e := trusttest.Found(t, trusttest.Founding(4, 3, 1)).Current()
	for _, reason := range []string{"cadastre history shows a forgery", `"format": "cadastre history 1"`, "cadastre fork 1", "rdapConformance"} {
		record := e.Draft(trust.Recovery, checkpoint.EmptyTree(), e.Fence(reason), nil)
		file, err := (&certificate.Certificate{Format: certificate.Format, Records: []*trust.Record{record}}).Marshal()
		if err != nil || verifierOf(file) != nil {
			t.Errorf("with the reason %q it is not verified as a certificate (%v)", reason, err)
		}
	}
}
