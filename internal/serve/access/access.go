// Package access decides which Unix users may open a volume.
//
// The unit of isolation is the user, because processes of one user can read each other's memory and descriptors.
package access

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// ErrDenied does not tell whether the volume exists.
var ErrDenied = errors.New("a user other than root and the node's own may open only the volumes of that user's VMs")

// Target is a volume or one of its snapshots.
type Target struct {
	// IsServed is false if the name matches no volume of the node. The other fields may then be incomplete.
	IsServed   bool
	IsSnapshot bool
	// Names has each name under which a VM's definition may refer to the target.
	Names []string
	// VMPIDs identifies the VM processes that have the volume.
	VMPIDs []int
}

// Client is a process at the other end of a socket.
type Client struct {
	UserID, PID int
	// IsVM says that the process presents itself as a VM. Any process can do that, so it decides only for a user
	// whom the hooks have not listed.
	IsVM bool
}

// Policy holds the names that the hooks have listed for each VM's user, by user ID.
type Policy map[int][]string

// readOnlySuffix marks an additional entry for each disk that a definition opens as read-only.
const readOnlySuffix = ":read-only"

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

func (t Target) hasName(name string) bool { return slices.Contains(t.Names, name) }

// IsEntitled reports that target is listed for the user of client, or that client has it. A VM keeps a volume that it
// has, but gives no right to its user, which all of libvirt's domains may share.
func (p Policy) IsEntitled(client Client, target Target) bool {
	return client.PID != 0 && slices.Contains(target.VMPIDs, client.PID) || slices.ContainsFunc(p[client.UserID], target.hasName)
}

// IsReadOnly reports that the definitions of userID only read target, and that those of another user write it.
func (p Policy) IsReadOnly(userID int, target Target) bool {
	isWriter := func(names []string) bool {
		writerCount := 0
		for _, entry := range names {
			if name, isReadOnly := strings.CutSuffix(entry, readOnlySuffix); target.hasName(name) && isReadOnly {
				writerCount--
			} else if target.hasName(name) {
				writerCount++
			}
		}
		return writerCount > 0
	}
	return slices.ContainsFunc(p[userID], target.hasName) && !isWriter(p[userID]) && slices.ContainsFunc(slices.Collect(maps.Values(p)), isWriter)
}

// Allows reports that client, whose user is not trusted, may open target. Unless IsEntitled, it must also get the
// volume's token, because a VM of the other node may have that.
func (p Policy) Allows(client Client, target Target) bool {
	if p.IsEntitled(client, target) {
		return true
	}
	_, isListed := p[client.UserID]
	for _, otherNames := range p {
		if slices.ContainsFunc(otherNames, target.hasName) {
			return false
		}
	}
	return client.IsVM && !isListed && target.IsServed && !target.IsSnapshot && len(target.VMPIDs) == 0
}
