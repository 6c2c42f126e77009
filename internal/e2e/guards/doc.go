// Package guards tests which keys may call what, on every kind of node.
package guards
