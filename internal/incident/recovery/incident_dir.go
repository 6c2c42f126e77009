package recovery

import "meridian.example/cadastre/certificate"

// IncidentDir returns where the findings and the seed of the recovery with certificate c are. Once
// an audit has run in dir again, the findings there are that audit's, though c is still beside them.
func IncidentDir(dir string, c *certificate.Certificate) string {
	if len(c.Records) > 0 && exists(keptDir(dir, c), CertificateFile) {
		return keptDir(dir, c)
	}
	return dir
}
