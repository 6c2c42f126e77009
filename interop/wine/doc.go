// Package wine runs the program for Windows under Wine, against a registry of Linux processes on loopback.
//
// Wine 8 keeps Windows' rules for open files as they are on exFAT, which are stricter than on NTFS. It has
// no virus scanner, and enforces no access list. See journal/other-systems.md.
package wine
