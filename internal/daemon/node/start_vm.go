package node

import (
	"context"
	"fmt"
)

func (s *service) StartVM(ctx context.Context, name string) (string, error) {
	return s.frontend.hooks.StartVM(ctx, name, func() (uint64, error) {
		status, err := s.getPairStatus(ctx)
		if err == nil && !status.Serving {
			err = fmt.Errorf("node %s does not serve the volumes: start the VM on the primary", status.Node)
		}
		return status.Term, err
	})
}
