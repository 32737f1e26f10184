package hooks

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"twindisk/internal/daemon/config"
	"twindisk/internal/platform/socket"
)

// This file is the hook service, which runs the hooks for a node that lacks their privileges.
// The node parses guests' requests, so the service does not trust it.

const (
	maxRequestBytes       = 16 << 20
	maxServiceConnections = 128
	requestReadTimeout    = 10 * time.Second
)

type service struct {
	configPath string
	logger     *slog.Logger
	// A hook of a crashed node may still run. These make the next node's hook of the same group wait for its end.
	roleSemaphore, quorumSemaphore *semaphore.Weighted

	mutex sync.Mutex
	// config is the latest valid content of configPath.
	config *config.Node
}

// Serve runs the hooks of the configuration at configPath for the clients of listener, until ctx ends and no hook runs.
func Serve(ctx context.Context, listener *net.UnixListener, configPath string, logger *slog.Logger) error {
	settings, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	s := &service{
		configPath: configPath, logger: logger, config: settings,
		roleSemaphore: semaphore.NewWeighted(1), quorumSemaphore: semaphore.NewWeighted(1),
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var handlers sync.WaitGroup
	slots := make(chan struct{}, maxServiceConnections)
	socket.Serve(listener.AcceptUnix, logger, func(conn *net.UnixConn) {
		slots <- struct{}{}
		handlers.Go(func() {
			defer func() { <-slots }()
			defer conn.Close()
			reply, err := s.handleRequest(conn)
			if err != nil {
				reply.Error = err.Error()
			}
			_ = conn.SetWriteDeadline(time.Now().Add(requestReadTimeout))
			_ = json.NewEncoder(conn).Encode(reply) // The node may have ended.
		})
	})
	handlers.Wait()
	return nil
}

// reloadConfig keeps the previous configuration while the operator's edit is invalid.
func (s *service) reloadConfig() *config.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if settings, err := config.LoadNode(s.configPath); err == nil {
		s.config = settings
	} else {
		s.logger.Warn("using the previous configuration", "error", err)
	}
	return s.config
}

// handleRequest kills the hook at the end of the input of conn, unless it is an unplanned on_demote.
func (s *service) handleRequest(conn *net.UnixConn) (reply serviceReply, err error) {
	var request serviceRequest
	_ = conn.SetReadDeadline(time.Now().Add(requestReadTimeout)) // It fails only if conn is closed.
	if err := json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(&request); err != nil {
		return reply, fmt.Errorf("read a request of at most %d bytes: %w", maxRequestBytes, err)
	}
	_ = conn.SetReadDeadline(time.Time{})
	settings := s.reloadConfig()
	hook, err := request.buildInvocation(settings)
	if err != nil {
		s.logger.Warn("refused a request", "error", err)
		return reply, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		cancel()
	}()
	if group := s.getSemaphore(request); group != nil {
		if err := group.Acquire(ctx, 1); err != nil {
			return reply, errInterrupted
		}
		defer group.Release(1)
	}
	if socket.IsClosed(conn) { // The request has waited, and a later one may have superseded it.
		return reply, errInterrupted
	}
	if request.isUnplannedDemotion() {
		ctx = context.WithoutCancel(ctx)
	}
	var result strings.Builder
	if hook.event == checkEvent || hook.event == receiveEvent {
		hook.result = &result
	}
	reply.Output, err = runChild(ctx, settings, hook)
	reply.Result = result.String()
	return reply, err
}

// getSemaphore returns nil for a planned on_demote, which takes long and must not delay an unplanned one.
// The runs for one VM need none either: they run in parallel, and the node orders those for the same VM.
func (s *service) getSemaphore(request serviceRequest) *semaphore.Weighted {
	switch {
	case slices.ContainsFunc(request.Environment, func(variable string) bool { return strings.HasPrefix(variable, vmVariable) }):
	case request.Event == promoteEvent || request.isUnplannedDemotion():
		return s.roleSemaphore
	case request.Event == suspendEvent || request.Event == resumeEvent:
		return s.quorumSemaphore
	}
	return nil
}

// runInService is runChild in the hook service. It returns once the service has ended the hook.
func runInService(ctx context.Context, cfg *config.Node, hook invocation) (string, error) {
	const killTimeout = 2 * time.Second
	// The hook may wait for one of an earlier node.
	ctx, cancel := context.WithTimeout(ctx, cfg.HookTimeout+hook.getTimeout(cfg)+killTimeout)
	defer cancel()
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: cfg.HookSocketPath()})
	if err != nil {
		return "", fmt.Errorf("connect to the hook service: %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() {
		_, _ = conn.CloseWrite(), conn.SetDeadline(time.Now().Add(killTimeout))
	})()
	request := serviceRequest{Event: hook.event, Environment: hook.environment, Input: hook.input}
	if timeout := os.Getenv(shutdownTimeoutVariable); timeout != "" {
		request.Environment = append(request.Environment, shutdownTimeoutVariable+"="+timeout)
	}
	var reply serviceReply
	if err = json.NewEncoder(conn).Encode(request); err == nil {
		err = json.NewDecoder(conn).Decode(&reply)
	}
	if err != nil {
		return "", fmt.Errorf("no reply from the hook service at %s: %w", cfg.HookSocketPath(), err)
	}
	if hook.result != nil {
		_, err = io.WriteString(hook.result, reply.Result)
	}
	if reply.Error != "" {
		return "", errors.New(reply.Error)
	}
	return reply.Output, err
}
