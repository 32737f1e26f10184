package holder

import (
	"fmt"
	"testing"

	"twindisk/internal/base/block"
	"twindisk/internal/serve/token"
)

// BenchmarkStoreRecord stores 1,000 VMs with one volume each, as an attachment does six times.
func BenchmarkStoreRecord(b *testing.B) {
	var value record
	for index := range 1000 {
		name := fmt.Sprint("vm", index)
		value.Clients = append(value.Clients, &client{
			Identity: Identity{Kind: VM, Process: Process{PID: index + 1}, VMName: name},
			Grants:   []*grant{{Grant: token.Grant{VolumeID: uint64(index), Token: block.Token{1}}, Name: name, Stamp: block.Token{1}}},
		})
	}
	stored := make(region, regionSize)
	b.ReportAllocs()
	for b.Loop() {
		stored.storeRecord(value)
	}
}
