package writelog

import "twindisk/internal/base/prefetch"

// AddWorkingSet adds the memory that Append uses to s, except for the tail.
func (l *Log) AddWorkingSet(s *prefetch.Set) {
	prefetch.Add(s, l)
	prefetch.Add(s, &l.member.end)
	prefetch.Add(s, &l.member.hasJoined)
}
