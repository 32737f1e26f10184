// Package access decides which Unix users may open a volume.
//
// The unit of isolation is the user, because processes of one user can read each other's memory and descriptors.
package access

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// ErrDenied does not tell whether the volume exists.
var ErrDenied = errors.New("a user other than root and the node's own may open only the volumes of that user's VMs")

// Target is a volume or one of its snapshots.
type Target struct {
	// Names has each name under which a VM's definition may refer to the target.
	Names []string
	// OwnerPID identifies the VM process that has the volume, or is 0.
	OwnerPID int
}

// Policy holds the names that the hooks have listed for each VM's user, by user ID.
type Policy map[int][]string

// IsTrusted reports that userID is that of root or of this process. Such a user can read the images.
func IsTrusted(userID int) bool { return userID == 0 || userID == os.Geteuid() }

// LoadPolicy reads the files in directory that are named by a user ID. A missing directory lists no user.
func LoadPolicy(directory string) (Policy, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the VMs' users: %w", err)
	}
	policy := Policy{}
	for _, entry := range entries {
		userID, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue // A hook's temporary file.
		}
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, fmt.Errorf("read the volumes of user %d: %w", userID, err)
		}
		policy[userID] = strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	}
	return policy, nil
}

// Allows reports that a process of the untrusted userID may open target. isVM says that the process presents itself
// as a VM. Any process can do that, so it decides only for a user whom the hooks have not listed.
func (p Policy) Allows(userID int, isVM bool, target Target) bool {
	isTarget := func(name string) bool { return slices.Contains(target.Names, name) }
	ownerID, hasOwner := getUserID(target.OwnerPID)
	names, isListed := p[userID]
	if hasOwner && ownerID == userID || slices.ContainsFunc(names, isTarget) {
		return true
	}
	for _, otherNames := range p {
		if slices.ContainsFunc(otherNames, isTarget) {
			return false
		}
	}
	return isVM && !isListed && !hasOwner
}

// getUserID returns the effective user ID of the process pid, unless that has ended or /proc hides it.
func getUserID(pid int) (userID int, isKnown bool) {
	info, err := os.Stat("/proc/" + strconv.Itoa(pid))
	if err != nil {
		return 0, false
	}
	return int(info.Sys().(*syscall.Stat_t).Uid), true
}
