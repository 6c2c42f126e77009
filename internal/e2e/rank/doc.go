// Package rank tests, on real processes, that no lesser key can stop a greater one.
package rank
