package campaign

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"twindisk/internal/control/admin"
	"twindisk/internal/tools/guest/client"
	"twindisk/test/history"
)

// This file migrates a QEMU to the other node during a fault, and then resumes both of its processes.

// migrationEnd is the source or the destination. The source has filled block 0 with initialPattern.
type migrationEnd struct {
	*qemu
	// pattern is what this end writes to block 0.
	pattern byte
	// Both count from the migration on.
	hasWritten, hasReadWrongData bool
}

const initialPattern = 1

// resume continues the VM as a confused manager would. Unless expectedPattern is 0, it reads before it writes.
func (e *migrationEnd) resume(expectedPattern byte) {
	e.execute("cont")
	if !strings.Contains(e.execute("info status"), "running") {
		return // Its disk is inactive.
	}
	if expectedPattern != 0 {
		output := e.execute(fmt.Sprintf(`qemu-io disk "read -P %d 0 4k"`, expectedPattern))
		e.hasReadWrongData = strings.Contains(output, "Pattern verification failed")
	}
	output := e.execute(fmt.Sprintf(`qemu-io disk "write -P %d 0 4k"`, e.pattern))
	e.hasWritten = e.hasWritten || strings.Contains(output, writeSuccessText)
}

// disturbMigration requires that at most one end writes, and that the volume has its write.
func disturbMigration(p *pair) {
	volume := fmt.Sprintf("migrated-%x", p.random.Uint32()) // A VM cannot use a reused name.
	spec := admin.VolumeSpec{Name: volume, Size: spareSize, Provisioning: admin.Sparse, IfNotExists: true}
	p.runCommand("create "+volume, func(ctx context.Context) error {
		return p.primary.admin.CreateVolume(ctx, spec, nil)
	})
	ctx, cancel := context.WithTimeout(p.ctx, 3*operationTimeout)
	defer cancel()
	ends := startMigrationEnds(ctx, p, volume)
	if p.ctx.Err() != nil {
		return
	}
	var manager sync.WaitGroup
	manager.Go(func() { migrateAndResume(ends, p.getMigrationURI()) })
	disturbSoon(p, 200)
	manager.Wait()
	p.waitUntilInSync()
	for _, end := range ends {
		end.resume(0)
		p.logger.Info("an end of the migration", "has_written", end.hasWritten, "output", end.formatOutput())
		_ = end.stop(nil) // An end that has lost exits with an error, or is killed.
	}
	p.runCommand("check the migration", func(ctx context.Context) error { return checkMigration(ctx, p, volume, ends) })
	p.waitUntil(volume+" is deleted", func(ctx context.Context) error {
		p.waitUntilInSync()
		return p.primary.admin.DeleteVolume(ctx, volume)
	})
}

func (p *pair) getMigrationURI() string {
	return "unix:" + filepath.Join(p.directory, "migration.sock")
}

// startMigrationEnds returns a source on either node, and a destination on the other.
func startMigrationEnds(ctx context.Context, p *pair, volume string) (ends [2]*migrationEnd) {
	movesRole := p.drawBool()
	p.runCommand("start both ends of a migration", func(context.Context) error {
		source := startQEMU(ctx, p.primary, volume)
		write := fmt.Sprintf(`qemu-io disk "write -P %d 0 4k"`, initialPattern)
		if err := source.requireOutput(write, writeSuccessText); err != nil {
			return source.stop(err)
		}
		destination := startQEMU(ctx, p.secondary, volume, "-incoming", p.getMigrationURI())
		if err := destination.requireOutput("info status", "inmigrate"); err != nil {
			return source.stop(destination.stop(err))
		}
		ends = [2]*migrationEnd{{qemu: source, pattern: 2}, {qemu: destination, pattern: 3}}
		return nil
	})
	if movesRole {
		moveRole(p)
	}
	return ends
}

func migrateAndResume(ends [2]*migrationEnd, uri string) {
	ends[0].execute("migrate " + uri)
	var resumptions sync.WaitGroup
	for _, end := range ends {
		resumptions.Go(func() {
			// A destination that its source has never reached would wait forever.
			for start := time.Now(); time.Since(start) < time.Second && end.isLoading(); {
				time.Sleep(time.Millisecond)
			}
			if !end.isLoading() {
				end.resume(initialPattern)
			}
		})
	}
	resumptions.Wait()
}

func checkMigration(ctx context.Context, p *pair, volume string, ends [2]*migrationEnd) error {
	patterns := []byte{initialPattern, ends[0].pattern, ends[1].pattern} // A write that has failed may have taken effect.
	for index, end := range ends {
		other := ends[1-index]
		switch {
		case end.hasReadWrongData || end.hasWritten && other.hasWritten:
			p.check(errors.New("two-writers: both ends of a migration have used its volume"))
		case end.hasWritten:
			patterns = []byte{end.pattern}
		}
	}
	disk, err := client.Open(client.NodeTarget(client.NBD, p.primary.config.RunDirectory, volume), client.Options{})
	if err != nil {
		return err
	}
	defer disk.Close()
	content := make([]byte, history.BlockSize)
	if err = disk.Read(ctx, 0, content); err == nil && !slices.Contains(patterns, content[0]) {
		p.check(fmt.Errorf("lost-write: the migrated volume has the pattern %d, expected one of %v", content[0], patterns))
	}
	return err
}
