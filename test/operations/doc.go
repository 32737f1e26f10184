// Package operations tests the log, the audit records and certificate handling with real processes.
package operations
