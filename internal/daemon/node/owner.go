package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// becomeOwner makes a process of root run as the owner of directory, with that user's groups. The files
// that it then creates are those that the daemon would create. It does nothing for any other user.
func becomeOwner(directory fs.FileInfo) error {
	owner := directory.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	userID := int(owner.Uid)
	groupIDs, err := listGroupIDs(userID)
	if err == nil {
		err = errors.Join(syscall.Setgroups(groupIDs), syscall.Setgid(int(owner.Gid)), syscall.Setuid(userID))
	}
	if err != nil {
		return fmt.Errorf("run as user %d, the owner of %s: %w", userID, directory.Name(), err)
	}
	return nil
}

// listGroupIDs returns no group for a userID without an account.
func listGroupIDs(userID int) (groupIDs []int, err error) {
	account, err := user.LookupId(strconv.Itoa(userID))
	if errors.As(err, new(user.UnknownUserIdError)) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	texts, err := account.GroupIds()
	for _, text := range texts {
		groupID, parseErr := strconv.Atoi(text)
		groupIDs, err = append(groupIDs, groupID), errors.Join(err, parseErr)
	}
	return groupIDs, err
}
