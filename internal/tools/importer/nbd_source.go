package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

const defaultNBDPort = "10809"

var nbdSchemePattern = regexp.MustCompile(`^nbds?(\+[a-z]+)?://`)

// IsNBDURI reports that a source names an NBD export, and not a file.
func IsNBDURI(text string) bool { return nbdSchemePattern.MatchString(text) }

// openNBDSource asks the server for the size of the export.
func openNBDSource(ctx context.Context, uri string, format Format) (*source, error) {
	if format != "" && format != Raw {
		return nil, fmt.Errorf("an NBD export is read as raw, got format %q: serve a qcow2 image with `qemu-nbd --format qcow2`", format)
	}
	options, err := parseNBDURI(uri)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", uri, err)
	}
	s := &source{format: Raw, name: formatImageName(map[string]any{"driver": Raw, "file": options})}
	var output bytes.Buffer
	if err := runTool(ctx, s, &output, "qemu-img", "info", "--output=json", s.name); err != nil {
		return nil, fmt.Errorf("open %s: %w", uri, err)
	}
	var info struct {
		Size int64 `json:"virtual-size"`
	}
	if err := json.Unmarshal(output.Bytes(), &info); err != nil {
		return nil, fmt.Errorf("decode the output of qemu-img info: %w", err)
	}
	if s.size = info.Size; s.size > maxImageSize {
		return nil, fmt.Errorf("%s claims %d bytes, more than any volume holds", uri, s.size)
	}
	return s, nil
}

// parseNBDURI returns the options of QEMU's NBD driver.
func parseNBDURI(text string) (map[string]any, error) {
	uri, err := url.Parse(text)
	if err != nil {
		return nil, err
	}
	// A plus sign is no space in an NBD URI.
	query, err := url.ParseQuery(strings.ReplaceAll(uri.RawQuery, "+", "%2B"))
	if err != nil {
		return nil, err
	}
	var server map[string]string
	switch {
	case uri.Scheme == "nbd" && uri.Hostname() != "" && len(query) == 0:
		server = map[string]string{"type": "inet", "host": uri.Hostname(), "port": cmp.Or(uri.Port(), defaultNBDPort)}
	case uri.Scheme == "nbd+unix" && uri.Host == "" && len(query) == 1 && query.Get("socket") != "":
		server = map[string]string{"type": "unix", "path": query.Get("socket")}
	default:
		return nil, errors.New("expected nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH; for encryption, forward the socket with ssh")
	}
	return map[string]any{"driver": "nbd", "export": strings.TrimPrefix(uri.Path, "/"), "server": server}, nil
}
