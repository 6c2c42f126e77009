package audit

import (
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/trust"
)

// skippedURLs returns where the mirrors with these names are, or were in any earlier epoch.
func skippedURLs(chain *trust.Chain, names []string) (urls []string) {
	for _, e := range chain.Epochs() {
		for _, m := range e.Config.Mirrors.Members {
			if slices.Contains(names, m.Name) {
				urls = append(urls, m.URL)
			}
		}
	}
	return urls
}

// locationsBut returns the findings' sources without some. The run that wrote them may
// have read a mirror which this one skips.
func locationsBut(f *findings.Findings, skipped []string) []string {
	return slices.DeleteFunc(slices.Clone(f.Locations), func(location string) bool { return slices.Contains(skipped, location) })
}
