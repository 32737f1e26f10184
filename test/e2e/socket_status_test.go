package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

func TestStatusDuringCreationsReportsNoMissingSocket(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, 0, 0)
	service, done := p.GetService(pairtest.A), make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 60 && err == nil; index++ {
			err = service.CreateVolume(t.Context(), admin.VolumeSpec{Name: fmt.Sprint("vm", index), Size: mib, Provisioning: admin.Sparse}, func(admin.Progress) {})
		}
		done <- err
	}()
	for len(done) == 0 {
		for _, node := range pairtest.Nodes {
			require.NotContains(t, strings.Join(p.GetStatus(node).Problems, "\n"), "could not be created")
		}
	}
	require.NoError(t, <-done)
}
