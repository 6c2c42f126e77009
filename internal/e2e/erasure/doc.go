// Package erasure tests, on real processes, that an erasure holds up no write.
package erasure
