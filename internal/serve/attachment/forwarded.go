package attachment

import (
	"crypto/rand"
	"strings"
)

// A proxy hides QEMU's process, and may use a new process of its own for each connection. So the forwarded clients
// of an export cannot be told apart. Once one of them may be stale, each must add a token to the export name.

const (
	// tokenSeparator occurs in no volume or snapshot name, and is special neither in a URI's path nor in a QEMU option.
	tokenSeparator = "~"
	tokenLength    = 8
)

// CutToken splits an NBD export name into the name and its token, which may be empty.
func CutToken(exportName string) (name, token string) {
	name, token, _ = strings.Cut(exportName, tokenSeparator)
	return name, token
}

// forwardedWriters describes the clients of a volume that are IsForwarded.
type forwardedWriters struct {
	// OpenCount counts their connections of the current generation that have not ended with NBD_CMD_DISC.
	OpenCount int `json:"open_count"`
	// Token is empty until a generation ends with an OpenCount, and changes each time that happens.
	Token string `json:"token"`
}

func (f *forwardedWriters) endGeneration() {
	if f.OpenCount > 0 {
		*f = forwardedWriters{Token: rand.Text()[:tokenLength]}
	}
}

func (r *Registry) lacksToken(client Client) bool {
	return client.IsForwarded && client.Token != r.record.Forwarded.Token
}

// logToken names the export through which a new forwarded client may write.
func (r *Registry) logToken(client Client) {
	r.tokenWarningLimit.Do(func() {
		r.options.Logger.Warn("writes fail for a client that may be a stale QEMU behind a proxy: a client that has just started may write through export_name",
			"pid", client.PID, "export_name", strings.TrimSuffix(r.GetNameFor(client)+tokenSeparator+r.record.Forwarded.Token, tokenSeparator))
	})
}
