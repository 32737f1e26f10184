package api_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"twindisk/internal/platform/pki"
	"twindisk/internal/tools/cluster"
	"twindisk/test/pairtest"
)

// schema has the keywords of JSON Schema that the description uses.
type schema struct {
	Reference  string `yaml:"$ref"`
	Type       any
	Enum       []any
	Required   []string
	Properties map[string]schema
	Items      *schema
	OneOf      []schema `yaml:"oneOf"`
}

type body struct {
	Content  map[string]struct{ Schema schema }
	Statuses map[string]int `yaml:"x-statuses"`
}

type description struct {
	Paths map[string]struct {
		Post struct {
			Role        pki.Role `yaml:"x-role"`
			RequestBody body     `yaml:"requestBody"`
			Responses   map[string]body
		}
	}
	Components struct {
		Schemas   map[string]schema
		Responses map[string]body
	}
}

// requireMatch also refuses a property that expected lacks.
func (d description) requireMatch(t *testing.T, expected schema, value any, path string) {
	if expected.Reference != "" {
		expected = d.Components.Schemas[strings.TrimPrefix(expected.Reference, "#/components/schemas/")]
	}
	if expected.OneOf != nil {
		d.requireMatch(t, expected.OneOf[map[bool]int{true: 1}[value == nil]], value, path)
		return
	}
	actualTypes := []any{"null"}
	switch value := value.(type) {
	case bool:
		actualTypes = []any{"boolean"}
	case string:
		actualTypes = []any{"string"}
	case float64:
		if actualTypes = []any{"number"}; value == float64(int64(value)) {
			actualTypes = append(actualTypes, "integer")
		}
	case []any:
		actualTypes = []any{"array"}
		for _, element := range value {
			d.requireMatch(t, *expected.Items, element, path+"[]")
		}
	case map[string]any:
		actualTypes = []any{"object"}
		require.Subset(t, slices.Collect(maps.Keys(value)), expected.Required, path)
		for name, property := range value {
			require.Contains(t, expected.Properties, name, path)
			d.requireMatch(t, expected.Properties[name], property, path+"."+name)
		}
	}
	expectedTypes, isList := expected.Type.([]any)
	if !isList {
		expectedTypes = []any{expected.Type}
	}
	require.True(t, slices.ContainsFunc(actualTypes, func(name any) bool { return slices.Contains(expectedTypes, name) }), "%s is %v, expected %v", path, value, expected.Type)
	if expected.Enum != nil {
		require.Contains(t, expected.Enum, value, path)
	}
}

func TestServerFollowsTheDescription(t *testing.T) {
	t.Parallel()
	var d description
	require.NoError(t, yaml.Unmarshal([]byte(pairtest.ReadText("../../docs/reference/openapi.yaml")), &d))
	f := startFixture(t, cluster.Options{Volumes: 1}, pairtest.DelayTakeover)
	clients := map[pki.Role]*http.Client{}
	for _, role := range pki.Roles {
		config, err := pki.NewControlClientConfig(pki.NewFiles(f.createClient("my-"+string(role), string(role)), "client"), "pair0", new(nodeA))
		require.NoError(t, err)
		clients[role] = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	}
	calledPaths, url := map[string]bool{}, "https://"+f.LoadConfig(nodeA).ControlAddress
	// call returns the error code, which is empty for a success.
	call := func(role pki.Role, path, request string) string {
		f.AwaitInSync()
		response, err := clients[role].Post(url+path, "application/json", strings.NewReader(request))
		require.NoError(t, err)
		defer response.Body.Close()
		var reply map[string]any
		require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
		code, _ := reply["code"].(string)
		expected, expectedStatus := d.Paths[path].Post.Responses["200"], http.StatusOK
		if code != "" {
			expected = d.Components.Responses["Error"]
			expectedStatus = expected.Statuses[code]
		}
		require.Equal(t, expectedStatus, response.StatusCode, path)
		d.requireMatch(t, expected.Content[response.Header.Get("Content-Type")].Schema, reply, path)
		return code
	}
	// Each request is sent twice. A step without a second code has the first one again.
	send := func(method, request string, codes ...string) {
		path, operation := "/v1/"+method, d.Paths["/v1/"+method].Post
		var decoded any
		require.NoError(t, json.Unmarshal([]byte(request), &decoded))
		d.requireMatch(t, operation.RequestBody.Content["application/json"].Schema, decoded, path)
		for _, role := range pki.Roles[:slices.Index(pki.Roles, operation.Role)] {
			require.Equal(t, "forbidden", call(role, path, request), "%s as %s", method, role)
		}
		require.Equal(t, []string{codes[0], codes[len(codes)-1]}, []string{call(operation.Role, path, request), call(operation.Role, path, request)}, "%s %s", method, request)
		calledPaths[path] = true
	}
	const snapshot = `{"volumes": ["web"], "name": "s"}`
	send("create-volume", `{"name": "web", "size": 4096, "provisioning": "thick", "if_not_exists": true}`, "")
	send("create-volume", `{"name": "other", "size": 4096, "provisioning": "sparse"}`, "", "already-exists")
	send("create-volume", `{"name": "../web", "size": 4096, "provisioning": "sparse"}`, "invalid-request")
	send("create-volume", `{"name": "large", "size": 8796093022208, "provisioning": "thick"}`, "no-space")
	send("resize-volume", `{"name": "web", "size": 8192}`, "")
	send("resize-volume", `{"name": "web", "size": 4096}`, "invalid-request")
	send("resize-volume", `{"name": "missing", "size": 4096}`, "not-found")
	send("set-volume-limits", `{"name": "web", "iops": 100, "bandwidth": null}`, "")
	send("set-volume-limits", `{"name": "web", "iops": 1}`, "invalid-request")
	send("create-snapshots", `{"volumes": ["web"], "name": "s", "track": true}`, "", "already-exists")
	disk := f.OpenDisk(nodeA, "vm00")
	send("delete-volume", `{"name": "vm00"}`, "in-use")
	disk.Close()
	for _, method := range []string{"get-status", "get-statistics", "list-bitmaps", "acknowledge", "become-primary", "expect-vm-stop"} {
		send(method, "{}", "")
	}
	send("delete-snapshots", snapshot, "")
	send("delete-bitmaps", snapshot, "")
	send("attach-volume", `{"name": "other"}`, "")
	send("allow-restore", `{"name": "web"}`, "")
	send("delete-volume", `{"name": "other"}`, "")
	f.WriteVolume(nodeA, "web", 0, pairtest.GenerateData(1, 4096))
	f.WriteImage(f.GetImagePath(nodeB, "web"), 0, pairtest.GenerateData(2, 4096))
	send("run-verify", `{"volume": "web"}`, "")
	send("list-divergences", "{}", "")
	send("repair", `{"volume": "web", "source": "a", "dry_run": true}`, "")
	send("set-resync-min-rate", "0", "")
	send("start-rollback", `{"id": "2"}`, "failed")
	send("finish-import", `{"id": "2"}`, "failed")
	send("define-vm", `{"name": "../web", "template": "small.xml", "volumes": ["web"], "values": ["mac=1"]}`, "invalid-request")
	send("undefine-vm", `{"name": "web"}`, "failed")
	send("start-vm", `{"name": ""}`, "not-found")
	send("run-vm-command", `{"action": "stop", "name": "web"}`, "failed")
	send("restart", `{"started_at": "2020-01-01T00:00:00Z"}`, "")
	send("switchover", `{"mode": "role-only"}`, "")
	require.Equal(t, nodeA, f.AwaitInSync())
	send("force-promote", "{}", "") // Node a serves already, and has not diverged.
	send("discard-local-writes", "{}", "")
	send("confirm-pair", "{}", "failed")
	f.MakePrimary(nodeB)
	send("delete-volume", `{"name": "web"}`, "not-primary")
	send("become-primary", "{}", "")
	require.Equal(t, nodeA, f.AwaitInSync())

	require.ElementsMatch(t, slices.Collect(maps.Keys(d.Paths)), slices.Collect(maps.Keys(calledPaths)), "each method needs a request in this test")
	require.Equal(t, "unknown-method", call(pki.OperatorRole, "/v1/missing", "{}"))
	require.Equal(t, "invalid-request", call(pki.OperatorRole, "/v1/switchover", `{"mode": "restart_vms"}`))
	require.Equal(t, "invalid-request", call(pki.OperatorRole, "/v1/delete-volume", `{"volume": "web"}`))
}
