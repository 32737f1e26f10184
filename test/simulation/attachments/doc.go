// Package attachments simulates tokens, save IDs and forwarding: the packages token, holder and forward of
// internal/serve run unchanged on two real pair.Pair nodes, with guests on both.
//
//	harness_test.go    seeds, and a node's process
//	storage_test.go    the volumes as package forward needs them
//	guest_test.go      a client's process, and its connections
//	host_test.go       the VM manager: boots, saves, restores and migrations
//	oracle_test.go     the properties of spec/attachmentmodel, from what guests and hosts see
//	faults_test.go     the faults, and the check for recovery
//	random_test.go     random commands and faults
//	steps_test.go      each fault at each event of a command
//	operator_test.go   commands for scripted histories
//	rules_test.go      one history for each rule
//	bugs_test.go       one history for each earlier bug
package attachments
