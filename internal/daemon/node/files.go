//go:build !powerloss

package node

import (
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
)

// wrapFileSystem returns files. A build with the tag powerloss inserts a simulated disk here.
func wrapFileSystem(files store.FileSystem, _ *config.Node) store.FileSystem { return files }
