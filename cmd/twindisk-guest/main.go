// Command twindisk-guest simulates virtual machines on twindisk or any other vhost-user-blk
// or NBD server. It exits with 1 after an I/O error or a wrong read, and with 2 if it cannot run.
package main

import (
	"errors"
	"os"

	"twindisk/internal/base/version"
	"twindisk/internal/tools/guest"
)

func main() {
	command := guest.NewCommand()
	command.Use, command.Version = "twindisk-guest", version.Get()
	if err := command.Execute(); errors.Is(err, guest.ErrCheckFailed) {
		os.Exit(1)
	} else if err != nil {
		os.Exit(2)
	}
}
