package config

import (
	"os"
	"path/filepath"
)

// HookServiceDirectory returns the directory of `twindisk hook-service`. It is beside the run
// directory and not in it, so that the node cannot replace the files of the privileged hooks.
func (n *Node) HookServiceDirectory() string { return n.RunDirectory + "-hooks" }

// HookSocketPath returns the path of the hook service's socket.
func (n *Node) HookSocketPath() string { return filepath.Join(n.HookServiceDirectory(), "hooks.sock") }

// HasHookService reports that the hooks run in the hook service, and not as children of the node.
func (n *Node) HasHookService() bool {
	_, err := os.Lstat(n.HookSocketPath())
	return err == nil
}

// VMUserDirectory returns the directory in which the hooks list the volumes of each VM's user.
func (n *Node) VMUserDirectory() string { return filepath.Join(n.HookServiceDirectory(), "users") }

// NBDVolumeSocketPath returns the path of the NBD socket that offers only one volume. It begins with
// NBDSocketPath, by which hooks recognize a disk of this node, and is as long as the VhostSocketPath.
func (n *Node) NBDVolumeSocketPath(qualifiedName string) string {
	return filepath.Join(n.NBDSocketPath()+".d", qualifiedName)
}
