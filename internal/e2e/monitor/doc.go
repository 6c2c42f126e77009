// Package monitor tests, on real processes, that false seals are found and stay found.
package monitor
