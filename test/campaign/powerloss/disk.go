// Package powerloss simulates a disk's volatile write cache for real node processes. A node built with
// the tag powerloss saves the old content of every range that it changes, and discards that once a sync
// covers the change. After the node is killed, Apply restores some of the saved ranges and removes the
// volatile directory, as if the machine had lost power. SetFault makes the disk of a running node fail or slow down.
//
// Only operations on open files are simulated. Atomic file replacement, file sizes and
// directories stay durable, and the boot ID does not change.
package powerloss

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"twindisk/internal/base/eventloop"
	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/store"
)

// GetDirectory returns where node saves old content. It is part of the node's disk.
func GetDirectory(node *config.Node) string { return filepath.Join(node.DataDirectory, "unsynced") }

// disk is the simulated store.FileSystem. It panics on an I/O error of its own files.
type disk struct {
	store.FileSystem
	node *config.Node
}

// WrapFileSystem returns the simulated disk of node, which stores its files in inner.
func WrapFileSystem(inner store.FileSystem, node *config.Node) store.FileSystem {
	requireSuccess(os.MkdirAll(GetDirectory(node), 0o700))
	return &disk{inner, node}
}

// listSegments returns the files that hold the old content of path, oldest first, and their common prefix.
// Their names are ESCAPED_PATH@TIME, where the path is relative to the data directory.
func (d *disk) listSegments(path string) (prefix string, segments []string) {
	directory := GetDirectory(d.node)
	relativePath, relativeErr := filepath.Rel(d.node.DataDirectory, path)
	entries, err := os.ReadDir(directory)
	requireSuccess(errors.Join(relativeErr, err))
	prefix = filepath.Join(directory, url.QueryEscape(relativePath)+"@")
	for _, entry := range entries {
		if segment := filepath.Join(directory, entry.Name()); strings.HasPrefix(segment, prefix) {
			segments = append(segments, segment)
		}
	}
	return prefix, segments
}

func (d *disk) Open(path string, create bool, executor eventloop.Executor) (store.File, error) {
	inner, err := d.FileSystem.Open(path, create, executor)
	if err != nil {
		return nil, err
	}
	opened := &file{File: inner, disk: d, executor: executor}
	opened.reader, err = os.Open(path)
	requireSuccess(err)
	// What an earlier process left unsynced is still volatile.
	opened.prefix, opened.segments = d.listSegments(path)
	return opened, nil
}

func (d *disk) WriteFile(path string, content []byte) error {
	if err := d.getReplaceError(path); err != nil {
		return err
	}
	return d.FileSystem.WriteFile(path, content)
}

// Remove also removes the old content, which does not belong to a later file at path.
func (d *disk) Remove(path string) error {
	if err := d.FileSystem.Remove(path); err != nil {
		return err
	}
	_, segments := d.listSegments(path)
	for _, segment := range segments {
		requireSuccess(os.RemoveAll(segment))
	}
	return nil
}
