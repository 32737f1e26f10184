package hooks

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twindisk/internal/daemon/config"
)

// shutdownTimeoutVariable is the only variable of the node's own environment that reaches the hook service.
const shutdownTimeoutVariable = "TWINDISK_SHUTDOWN_TIMEOUT"

// serviceRequest asks the hook service for one run. It names no program and no path.
type serviceRequest struct {
	Event       string   `json:"event"`
	Environment []string `json:"environment"`
	Input       []byte   `json:"input"`
}

type serviceReply struct {
	// Output is the result of runChild, and Result the standard output of checkEvent or receiveEvent.
	Output string `json:"output"`
	Result string `json:"result"`
	Error  string `json:"error"`
}

const volumePattern = `[A-Za-z0-9][A-Za-z0-9._+-]*`

var (
	numberPattern  = regexp.MustCompile(`^[0-9]+$`)
	pidListPattern = regexp.MustCompile(`^[0-9 ]*$`)
	// A VM's name is free text, apart from the characters that would make it a path.
	vmNameListPattern = regexp.MustCompile(`^[^/\x00]*$`)

	// variablePatterns has the variables that a request may set. Hooks use their values in paths and shell arithmetic.
	variablePatterns = map[string]*regexp.Regexp{
		"TWINDISK_TERM":                numberPattern,
		"TWINDISK_PLANNED":             numberPattern,
		shutdownTimeoutVariable:        numberPattern,
		"TWINDISK_VM_PID":              numberPattern,
		"TWINDISK_MIGRATION_TICKET":    regexp.MustCompile(`^[A-Za-z0-9._:-]*$`),
		"TWINDISK_VM_PIDS":             pidListPattern,
		"TWINDISK_ATTACHED_PIDS":       pidListPattern,
		"TWINDISK_DETACHED_PIDS":       pidListPattern,
		"TWINDISK_STARTED_VM_PIDS":     pidListPattern,
		"TWINDISK_STARTED_VHOST_PIDS":  pidListPattern,
		"TWINDISK_VM":                  regexp.MustCompile(`^[^/\n\x00]+$`),
		"TWINDISK_POWERED_OFF_VMS":     vmNameListPattern,
		"TWINDISK_REQUIRED_VMS":        vmNameListPattern,
		"TWINDISK_POWERED_OFF_VOLUMES": regexp.MustCompile(`^(` + volumePattern + `( |$))*$`),
		"TWINDISK_NBD_DISKS":           regexp.MustCompile(`^([0-9]+-` + volumePattern + `@[0-9]+( |$))*$`),
	}
)

func (r serviceRequest) isUnplannedDemotion() bool {
	return r.Event == demoteEvent && !slices.Contains(r.Environment, plannedVariable)
}

// buildInvocation checks r, and takes the program and the paths from cfg.
func (r serviceRequest) buildInvocation(cfg *config.Node) (invocation, error) {
	arguments := map[string][]string{
		promoteEvent: cfg.OnPromote, demoteEvent: cfg.OnDemote, checkEvent: cfg.OnCheck,
		receiveEvent: cfg.OnPromote, migrateEvent: cfg.OnDemote,
		suspendEvent: cfg.OnQuorum, resumeEvent: cfg.OnQuorum, divergenceEvent: cfg.OnDivergence,
	}[r.Event]
	if len(arguments) == 0 && r.Event != defineEvent {
		return invocation{}, fmt.Errorf("the configuration has no hook for the event %.40q", r.Event)
	}
	for _, variable := range r.Environment {
		name, value, hasValue := strings.Cut(variable, "=")
		if pattern := variablePatterns[name]; !hasValue || pattern == nil || !pattern.MatchString(value) {
			return invocation{}, fmt.Errorf("the hook service does not accept the variable %.200q", variable)
		}
	}
	return invocation{
		event: r.Event, arguments: arguments, input: r.Input, diesWithParent: true,
		environment: append(slices.Clone(r.Environment), "TWINDISK_HOOK_DIRECTORY="+cfg.HookServiceDirectory()),
	}, nil
}
