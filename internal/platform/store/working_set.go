package store

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that each operation on target uses to s, if that is a file of a Disk.
func AddWorkingSet(s *prefetch.Set, target File) {
	if f, isDiskFile := target.(*file); isDiskFile {
		prefetch.Add(s, f)
		prefetch.Add(s, &f.descriptor.fd)
		prefetch.Add(s, &f.syncer.isClean)
	}
}
