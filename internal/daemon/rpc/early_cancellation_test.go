package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
)

func TestCallCancelledWhileItConnectsReportsTheCancellation(t *testing.T) {
	_, client := startServer(t, func(ctx context.Context, _ string, _ progressFunc) error {
		<-ctx.Done()
		return admin.ErrCancelled
	})
	for index := range 2000 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index%200)*time.Microsecond)
		err := client.DeleteVolume(ctx, "vm")
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}
