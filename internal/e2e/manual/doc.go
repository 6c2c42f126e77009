// Package manual tests that the README and docs/ name only pages, commands and
// flags that exist, and that they stay short.
package manual
