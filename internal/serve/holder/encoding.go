package holder

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// Each attachment stores the record several times, so a store encodes only the clients and grants that have changed.
// It finds those by comparison with the encoded values, so no change needs to invalidate anything.

// grantEncoding caches the JSON of a grant.
type grantEncoding struct {
	fields      grantFields
	stopIndexes []uint16
	content     []byte
}

// clientEncoding caches the JSON of a client without its grants.
type clientEncoding struct {
	identity  Identity
	snapshots map[string]string
	content   []byte
}

func encodeJSON(value any) []byte {
	content, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("holder: cannot encode a %T: %v", value, err))
	}
	return content
}

func (g *grant) appendJSON(buffer []byte) []byte {
	cached := &g.encoding
	hasSameIndexes := slices.Equal(cached.stopIndexes, g.StopIndexes) && (cached.stopIndexes == nil) == (g.StopIndexes == nil)
	if cached.content == nil || cached.fields != g.grantFields || !hasSameIndexes {
		*cached = grantEncoding{g.grantFields, slices.Clone(g.StopIndexes), encodeJSON(g)}
	}
	return append(buffer, cached.content...)
}

func (c *client) appendJSON(buffer []byte) []byte {
	cached := &c.encoding
	if cached.content == nil || cached.identity != c.Identity || !maps.Equal(cached.snapshots, c.Snapshots) {
		*cached = clientEncoding{c.Identity, maps.Clone(c.Snapshots), encodeJSON(&client{Identity: c.Identity, Snapshots: c.Snapshots})}
	}
	buffer = append(buffer, cached.content[:len(cached.content)-len("}")]...)
	buffer = append(buffer, `,"grants":[`...)
	for _, g := range c.Grants {
		buffer = g.appendJSON(appendSeparator(buffer))
	}
	return append(buffer, "]}"...)
}

// appendJSON omits each PlainTool, which does not outlive the daemon.
func (r record) appendJSON(buffer []byte) []byte {
	buffer = append(buffer, `{"clients":[`...)
	for _, c := range r.Clients {
		if c.Kind != PlainTool {
			buffer = c.appendJSON(appendSeparator(buffer))
		}
	}
	buffer = append(buffer, `],"superseded_vms":`...)
	return append(append(buffer, encodeJSON(r.SupersededVMs)...), '}')
}

// appendSeparator precedes an element of the array with which buffer ends.
func appendSeparator(buffer []byte) []byte {
	if buffer[len(buffer)-1] == '[' {
		return buffer
	}
	return append(buffer, ',')
}
