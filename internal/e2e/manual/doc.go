// Package manual tests that the README and docs/ name only pages, commands and
// flags that exist.
package manual
