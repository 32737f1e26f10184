package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/docker/go-units"
	"golang.org/x/sys/unix"

	"twindisk/internal/base/block"
	"twindisk/internal/platform/pki"
	"twindisk/internal/storage/wal"
)

// DegradedWrites says whether a sole in-sync node accepts writes.
type DegradedWrites string

// The values of DegradedWrites.
const (
	AllowDegradedWrites  DegradedWrites = "allow"
	RefuseDegradedWrites DegradedWrites = "refuse"
)

// DegradedFlush says what a flush waits for on a node that serves alone.
type DegradedFlush string

// The values of DegradedFlush.
const (
	// WitnessDegradedFlush also waits until the witness holds the log's position, which exposes every later restore.
	WitnessDegradedFlush DegradedFlush = "witness"
	// LocalDegradedFlush saves that round trip, but a restored node may then serve old data. It suits a distant witness.
	LocalDegradedFlush DegradedFlush = "local"
)

// Polling trades a node's CPU time against its latency.
type Polling string

// The values of Polling. journal/design/flat-worker.md has their measurements.
const (
	BalancedPolling Polling = "balanced"
	// LowestLatencyPolling shortens the p99 by a quarter to a half, for one or two more cores on each node. It suits a host with cores to spare.
	LowestLatencyPolling Polling = "lowest-latency"
	// NoPolling saves up to half a core on each node, and about doubles the p99. It suits a host whose guests need every core.
	NoPolling Polling = "off"
)

// The default directories of a node.
const (
	DefaultDataDirectory = "/var/lib/twindisk"
	DefaultRunDirectory  = "/run/twindisk"
)

// maxDuration keeps multiples and sums of a configured duration from overflowing.
const maxDuration = 10 * 365 * 24 * time.Hour

// maxSocketPathLength is the size of sockaddr_un.sun_path without its terminator.
const maxSocketPathLength = 107

// Node is the content of node.toml. After LoadNode all paths are absolute.
// The comments of its fields are the text of docs/reference/configuration.md.
type Node struct {
	// Pair is the pair's name: up to 48 characters of a-z, 0-9, - and _.
	Pair string `toml:"pair"`
	// Node is "a" or "b".
	Node block.NodeID `toml:"node"`
	// DataDirectory holds volumes/NAME.img and metadata/.
	DataDirectory string `toml:"data_directory,omitempty"`
	// RunDirectory holds the sockets, whose paths are limited to 107 bytes, and the state that must end with a reboot.
	RunDirectory string `toml:"run_directory,omitempty"`
	// SnapshotDirectory holds the snapshots' scratch files. The default is snapshots/ in DataDirectory.
	SnapshotDirectory string `toml:"snapshot_directory,omitempty"`
	// ListenAddress is this node's HOST:PORT for replication. The node also starts while its host lacks that address.
	ListenAddress string `toml:"listen_address"`
	// PeerAddress is the peer's HOST:PORT. While a lookup fails or takes over 100 ms, the previous result applies.
	PeerAddress string `toml:"peer_address"`
	// Plaintext leaves replicated data unencrypted after mutual authentication. It must be equal on both nodes.
	Plaintext bool `toml:"plaintext,omitempty"`

	// PeerTimeout is how long the primary waits before it excludes a silent secondary.
	PeerTimeout time.Duration `toml:"peer_timeout,omitzero"`
	// TakeoverTimeout is how long the secondary waits for a silent primary: at least twice PeerTimeout.
	// If the primary has OnQuorum, the secondary waits at least six times the primary's PeerTimeout.
	TakeoverTimeout time.Duration `toml:"takeover_timeout,omitzero"`
	// IOHoldTimeout is how long a request of a running VM waits for quorum before EIO: at least TakeoverTimeout.
	IOHoldTimeout time.Duration `toml:"io_hold_timeout,omitzero"`
	// DiskTimeout is the time without progress after which a disk or the replication link has failed.
	// A fifth of it suffices if many writes wait that the other node has finished, and is the delay from which a copy is slow.
	DiskTimeout time.Duration `toml:"disk_timeout,omitzero"`
	// RoleReturnDelay is how long the pair must be in sync before the role returns to a node whose disk had a fault. It doubles with each fault, up to a day.
	RoleReturnDelay time.Duration `toml:"role_return_delay,omitzero"`
	// DegradedWrites is "allow", or "refuse" to hold and then fail writes while the peer is away.
	DegradedWrites DegradedWrites `toml:"degraded_writes,omitempty"`
	// DegradedFlush is "witness" if a sole node's flush waits until the witness holds its log position.
	// "local" saves that round trip, but a node that is later restored may then serve old data unnoticed.
	DegradedFlush DegradedFlush `toml:"degraded_flush,omitempty"`
	// Polling is "balanced", "lowest-latency" or "off". It may differ between the nodes.
	Polling Polling `toml:"polling,omitempty"`

	// VerifyPeriod is the time within which every block is compared.
	VerifyPeriod time.Duration `toml:"verify_period,omitzero"`
	// VerifyRate is in bytes per second, at least 1MiB. If it is set, verify cycles run back to back at this read rate.
	VerifyRate Size `toml:"verify_rate,omitzero"`
	// BufferPoolSize is the memory for requests in flight: at least 4MiB.
	BufferPoolSize Size `toml:"buffer_pool_size,omitzero"`
	// ChecksumCacheSize is the memory for stored checksums: at least 1MiB. Lowering it adds disk I/O on a busy pair.
	// The default is 128MiB up to 4 TB of volumes, and grows with them to at most 1GiB.
	ChecksumCacheSize Size `toml:"checksum_cache_size,omitzero"`
	// LogDirectory is an existing directory for the log, such as one on a faster disk. The next start moves the log
	// there, and leaves links in metadata/. Only the files that those lead to are in use. Without the key, or if the move fails, the log stays where it is.
	LogDirectory string `toml:"log_directory,omitempty"`
	// LogSize is the size of each of a new log's two files, from 256KiB to 64GiB.
	// The default is 256MiB, or 1/32 of a smaller file system.
	LogSize Size `toml:"log_size,omitzero"`

	// OnPromote starts the VMs. Each hook is an array of a program and its arguments, and runs without a shell.
	OnPromote []string `toml:"on_promote,omitempty"`
	// OnDemote stops the VMs.
	OnDemote []string `toml:"on_demote,omitempty"`
	// OnCheck lists the VMs.
	OnCheck []string `toml:"on_check,omitempty"`
	// OnQuorum suspends and resumes the VMs.
	OnQuorum []string `toml:"on_quorum,omitempty"`
	// OnDivergence receives each report of a divergence.
	OnDivergence []string `toml:"on_divergence,omitempty"`
	// VMDirectory is the directory of the hooks' definitions. With it, `vms define` writes there, from the files in its templates/.
	VMDirectory string `toml:"vm_directory,omitempty"`
	// HookTimeout is the timeout of one run of a hook.
	HookTimeout time.Duration `toml:"hook_timeout,omitzero"`
	// HookRetries is how often a failed run is repeated.
	HookRetries int `toml:"hook_retries"` // It is always encoded, since 0 is not its default.

	// ControlAddress is HOST:PORT for the control API over mutual TLS. Without it, only the local socket accepts commands.
	ControlAddress string `toml:"control_address,omitempty"`
	// MetricsAddress is HOST:PORT for Prometheus. Any but a loopback address requires mutual TLS.
	MetricsAddress string `toml:"metrics_address,omitempty"`
	// LogLevel is "debug", "info", "warn" or "error".
	LogLevel slog.Level `toml:"log_level,omitzero"`

	// TLS holds the node's credentials.
	TLS pki.Files `toml:"tls,omitempty"`
	// Witness holds the HOST:PORT of each witness member.
	Witness WitnessClient `toml:"witness"`
}

// NewDefaultNode returns the values of the keys that a file leaves out.
func NewDefaultNode() *Node {
	return &Node{
		DataDirectory:   DefaultDataDirectory,
		RunDirectory:    DefaultRunDirectory,
		PeerTimeout:     500 * time.Millisecond,
		TakeoverTimeout: 3 * time.Second,
		IOHoldTimeout:   15 * time.Second,
		DiskTimeout:     5 * time.Second,
		RoleReturnDelay: 10 * time.Minute,
		DegradedWrites:  AllowDegradedWrites,
		DegradedFlush:   WitnessDegradedFlush,
		Polling:         BalancedPolling,
		VerifyPeriod:    24 * time.Hour,
		BufferPoolSize:  64 * units.MiB,
		HookTimeout:     time.Minute,
		HookRetries:     3,
		TLS:             pki.NewFiles("", "node"),
	}
}

// LoadNode reads and validates a node.toml. It opens no other file.
func LoadNode(path string) (*Node, error) {
	node := NewDefaultNode()
	if err := loadFile(path, node, "pair", "node", "listen_address", "peer_address"); err != nil {
		return nil, err
	}
	return node, nil
}

func (n *Node) resolvePaths(directory string) {
	resolve(directory, &n.DataDirectory, &n.RunDirectory, &n.SnapshotDirectory, &n.LogDirectory, &n.VMDirectory)
	resolveFiles(directory, &n.TLS)
	if n.Witness.TLS == (pki.Files{}) {
		n.Witness.TLS = n.TLS
	}
	resolveFiles(directory, &n.Witness.TLS)
	for _, hook := range n.ListHooks() {
		// As in a shell, a program name without a slash is looked up in PATH.
		if len(hook) > 0 && strings.Contains(hook[0], "/") {
			resolve(directory, &hook[0])
		}
	}
}

// ListHooks returns the argument vector of each hook, by its key.
func (n *Node) ListHooks() map[string][]string {
	return map[string][]string{"on_promote": n.OnPromote, "on_demote": n.OnDemote, "on_check": n.OnCheck, "on_quorum": n.OnQuorum, "on_divergence": n.OnDivergence}
}

// Validate returns an error that names each invalid key.
func (n *Node) Validate() error {
	problems := []error{
		pki.ValidatePairName(n.Pair),
		checkNotEmpty("data_directory", n.DataDirectory),
		checkNotEmpty("run_directory", n.RunDirectory),
		CheckSocketPath(n.VhostSocketPath("vm00")),
		checkAddress("listen_address", n.ListenAddress, true),
		checkAddress("peer_address", n.PeerAddress, false),
		checkDuration("peer_timeout", n.PeerTimeout, 10*time.Millisecond, ""),
		checkDuration("takeover_timeout", n.TakeoverTimeout, 2*n.PeerTimeout, " (twice peer_timeout)"),
		checkDuration("io_hold_timeout", n.IOHoldTimeout, n.TakeoverTimeout, " (takeover_timeout)"),
		checkDuration("disk_timeout", n.DiskTimeout, 100*time.Millisecond, ""),
		checkDuration("role_return_delay", n.RoleReturnDelay, time.Second, ""),
		checkDuration("verify_period", n.VerifyPeriod, time.Second, ""),
		checkDuration("hook_timeout", n.HookTimeout, 10*time.Millisecond, ""),
		checkSize("buffer_pool_size", n.BufferPoolSize, 4*units.MiB),
		checkChoice("degraded_writes", n.DegradedWrites, AllowDegradedWrites, RefuseDegradedWrites),
		checkChoice("degraded_flush", n.DegradedFlush, WitnessDegradedFlush, LocalDegradedFlush),
		checkChoice("polling", n.Polling, BalancedPolling, LowestLatencyPolling, NoPolling),
		checkFiles("tls", n.TLS),
		validateWitnessClient(n.Witness),
	}
	if n.Witness.TLS != (pki.Files{}) && n.Witness.TLS != n.TLS {
		problems = append(problems, errors.New("witness.tls must be unset, because external etcd clusters are not supported: "+
			"follow the runbook \"Replace an external etcd cluster\" before you upgrade this node"))
	}
	if n.ListenAddress == n.PeerAddress {
		problems = append(problems, fmt.Errorf("peer_address must differ from listen_address %q", n.ListenAddress))
	}
	for _, key := range slices.Sorted(maps.Keys(n.ListHooks())) {
		if arguments := n.ListHooks()[key]; len(arguments) > 0 && arguments[0] == "" {
			problems = append(problems, fmt.Errorf("%s must start with a program name", key))
		}
	}
	if n.ChecksumCacheSize != 0 {
		problems = append(problems, checkSize("checksum_cache_size", n.ChecksumCacheSize, units.MiB))
	}
	if n.VerifyRate != 0 {
		problems = append(problems, checkSize("verify_rate", n.VerifyRate, units.MiB))
	}
	if n.LogSize != 0 && (n.LogSize < wal.MinSize || n.LogSize > wal.MaxSize || n.LogSize%block.Size != 0) {
		problems = append(problems, fmt.Errorf("log_size must be a multiple of 4KiB from %s to %s, got %d bytes",
			units.BytesSize(wal.MinSize), units.BytesSize(wal.MaxSize), n.LogSize))
	}
	if n.HookRetries < 0 {
		problems = append(problems, fmt.Errorf("hook_retries must not be negative, got %d", n.HookRetries))
	}
	if n.ControlAddress != "" {
		problems = append(problems, checkAddress("control_address", n.ControlAddress, true))
	}
	if n.MetricsAddress != "" {
		problems = append(problems, checkAddress("metrics_address", n.MetricsAddress, true))
	}
	return errors.Join(problems...)
}

// CheckMemory refuses buffers and caches that this host cannot hold. Unlike Validate, it suits only the node's own host.
func (n *Node) CheckMemory() error {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return fmt.Errorf("read the size of the host's memory: %w", err)
	}
	memoryBytes := float64(info.Totalram) * float64(info.Unit)
	if float64(n.BufferPoolSize+n.ChecksumCacheSize) > memoryBytes {
		return fmt.Errorf("buffer_pool_size (%s) and checksum_cache_size (%s) must together fit in this host's memory (%s)",
			units.BytesSize(float64(n.BufferPoolSize)), units.BytesSize(float64(n.ChecksumCacheSize)), units.BytesSize(memoryBytes))
	}
	return nil
}

// RequiresMetricsTLS reports that MetricsAddress is not a loopback address, so that
// metrics must be served with pki.NewMetricsServerConfig.
func (n *Node) RequiresMetricsTLS() bool {
	host, _, _ := net.SplitHostPort(n.MetricsAddress)
	return host != "localhost" && !net.ParseIP(host).IsLoopback()
}

// VolumeDirectory returns the directory of the volumes' images.
func (n *Node) VolumeDirectory() string { return filepath.Join(n.DataDirectory, "volumes") }

// ImagePath returns the default path of a volume's image.
func (n *Node) ImagePath(volume string) string {
	return filepath.Join(n.VolumeDirectory(), volume+".img")
}

// MetadataDirectory returns the directory of the node's metadata.
func (n *Node) MetadataDirectory() string { return filepath.Join(n.DataDirectory, "metadata") }

// GetSnapshotDirectory returns the directory of the snapshots' scratch files.
func (n *Node) GetSnapshotDirectory() string {
	return cmp.Or(n.SnapshotDirectory, filepath.Join(n.DataDirectory, "snapshots"))
}

// PIDPath returns the path of the file that holds the node's process ID.
func (n *Node) PIDPath() string { return filepath.Join(n.RunDirectory, "node.pid") }

// VolatileDirectory holds the state that outlives the daemon, but not the boot.
func (n *Node) VolatileDirectory() string { return filepath.Join(n.RunDirectory, "volatile") }

// VMStateSocketPath returns the socket of QEMU's dbus-vmstate object.
func (n *Node) VMStateSocketPath() string { return filepath.Join(n.RunDirectory, "vmstate.sock") }

// NBDSocketPath returns the path of the NBD socket.
func (n *Node) NBDSocketPath() string { return filepath.Join(n.RunDirectory, "nbd.sock") }

// ControlSocketPath returns the path of the control API's socket.
func (n *Node) ControlSocketPath() string { return filepath.Join(n.RunDirectory, "control.sock") }

// VhostDirectory returns the directory of the vhost-user sockets.
func (n *Node) VhostDirectory() string { return filepath.Join(n.RunDirectory, "vhost") }

// VhostSocketPath returns the path of a volume's vhost-user socket. A long volume
// name can make it fail CheckSocketPath.
func (n *Node) VhostSocketPath(volume string) string {
	return filepath.Join(n.VhostDirectory(), volume+".sock")
}

// CheckSocketPath refuses a path that is too long for a Unix socket.
func CheckSocketPath(path string) error {
	if len(path) > maxSocketPathLength {
		return fmt.Errorf("socket path %q has %d bytes, and Linux allows %d: choose a shorter run_directory or volume name",
			path, len(path), maxSocketPathLength)
	}
	return nil
}

func checkDuration(key string, value, minimum time.Duration, reason string) error {
	if value < minimum {
		return fmt.Errorf(`%s must be at least %v%s, got %v; write a duration with its unit, such as "3s"`, key, minimum, reason, value)
	}
	if value > maxDuration {
		return fmt.Errorf("%s must be at most %v, got %v", key, maxDuration, value)
	}
	return nil
}

func checkSize(key string, value, minimum Size) error {
	if value < minimum {
		return fmt.Errorf("%s must be at least %s, got %d bytes", key, units.BytesSize(float64(minimum)), value)
	}
	return nil
}

func checkChoice[Value ~string](key string, value Value, choices ...Value) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s must be one of %q, got %q", key, choices, value)
	}
	return nil
}
