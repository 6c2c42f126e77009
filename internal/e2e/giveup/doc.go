// Package giveup tests, on real processes, that the cuts which a recovery offers keep the saved rounds.
package giveup
