// Package public tests, with real processes, what members and the public are told of an incident.
package public
