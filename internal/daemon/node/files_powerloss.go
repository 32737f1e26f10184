//go:build powerloss

package node

import "twindisk/test/campaign/powerloss"

var wrapFileSystem = powerloss.WrapFileSystem
