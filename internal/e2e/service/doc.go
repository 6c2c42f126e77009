// Package service tests the servers as a supervisor runs them: from settings files, with signals, and under the units and alert rules in deploy.
package service
