// Package irregular tests, with real processes, what becomes of valid changes that no
// leader should have logged, and of rulings on stolen keys.
package irregular
