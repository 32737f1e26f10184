package vmstate

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/time/rate"
)

const (
	maxConnections     = 8192
	maxUserConnections = 512
	// Each message takes the mutex of the fdstore.Store, which other VMs' disks need. A migration has about 10 on each side.
	userMessageRate, userMessageBurst = 1000, 1000
)

type user struct {
	connectionCount int
	limiter         *rate.Limiter
}

// clientSet bounds the connections and the messages of each user. The zero value is empty, and any goroutine may use it.
type clientSet struct {
	mutex           sync.Mutex
	connectionCount int
	latestByPID     map[int]*connection
	// users keeps a user without connections, who could otherwise reset the limiter by reconnecting.
	users map[int]*user
}

// addConnection sets the limiter of c, and returns the previous connection of its process, if there is one.
func (s *clientSet) addConnection(c *connection) (previous *connection, err error) {
	if c.pid == 0 {
		return nil, errors.New("the process is outside the daemon's PID namespace")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.users == nil {
		s.users, s.latestByPID = map[int]*user{}, map[int]*connection{}
	}
	if s.users[c.userID] == nil {
		s.users[c.userID] = &user{limiter: rate.NewLimiter(userMessageRate, userMessageBurst)}
	}
	owner := s.users[c.userID]
	if owner.connectionCount == maxUserConnections || s.connectionCount == maxConnections {
		return nil, fmt.Errorf("user %d has %d connections, and the limits are %d for each user and %d in all",
			c.userID, owner.connectionCount, maxUserConnections, maxConnections)
	}
	owner.connectionCount++
	s.connectionCount++
	previous, s.latestByPID[c.pid], c.limiter = s.latestByPID[c.pid], c, owner.limiter
	return previous, nil
}

func (s *clientSet) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.users[c.userID].connectionCount--
	s.connectionCount--
	if s.latestByPID[c.pid] == c {
		delete(s.latestByPID, c.pid)
	}
}

// HasClient reports that the process pid is connected. QEMU connects before it opens a disk.
func (s *Server) HasClient(pid int) bool {
	s.clients.mutex.Lock()
	defer s.clients.mutex.Unlock()
	return s.clients.latestByPID[pid] != nil
}
