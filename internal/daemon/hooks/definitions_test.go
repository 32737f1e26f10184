package hooks

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/control/admin"
	"twindisk/internal/daemon/config"
)

const testTemplate = "<name>{{name}}</name> {{volume0}} {{mac}} @RECONNECT@"

func TestServiceWritesOnlyRenderedTemplates(t *testing.T) {
	f, directory := newServiceFixture(t, "true"), t.TempDir()
	f.serviceConfig.VMDirectory = directory
	f.writeConfig()
	require.NoError(t, os.Mkdir(directory+"/templates", 0o700))
	for _, name := range []string{"templates/small.xml", "own.xml"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(testTemplate), 0o600))
	}
	install := func(definitions ...admin.VMDefinition) error {
		input, _ := json.Marshal(definitions)
		_, err := runProcess(t.Context(), f.config, invocation{event: defineEvent, input: input})
		return err
	}
	requireFile := func(name, expected string) {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	web := admin.VMDefinition{Name: "web", Template: "small.xml", Volumes: []string{"root+1f"}, Values: []string{"mac=52:54"}}
	for message, edit := range map[string]func(*admin.VMDefinition){
		`name "../web"`:        func(d *admin.VMDefinition) { d.Name = "../web" },
		`name "../own.xml"`:    func(d *admin.VMDefinition) { d.Template = "../own.xml" },
		"name of a volume":     func(d *admin.VMDefinition) { d.Volumes = []string{"a,file=/dev/sda"} },
		`value "mac=<x/>"`:     func(d *admin.VMDefinition) { d.Values = []string{"mac=<x/>"} },
		`value "mac=1\n-runas`: func(d *admin.VMDefinition) { d.Values = []string{"mac=1\n-runas"} },
		`value "mac=.."`:       func(d *admin.VMDefinition) { d.Values = []string{"mac=.."} },
		"{{name}} {{name}}":    func(d *admin.VMDefinition) { d.Values = []string{"mac=1", "name=web"} },
		"{{volume1}}":          func(d *admin.VMDefinition) { d.Volumes = []string{"root", "data"} },
		"no such file":         func(d *admin.VMDefinition) { d.Template = "large.xml" },
		"own.xml hides":        func(d *admin.VMDefinition) { d.Name = "own" },
	} {
		invalid := web
		invalid.Name = "invalid"
		edit(&invalid)
		require.ErrorContains(t, install(invalid, web), message)
		requireFile("web.xml", "<name>web</name> root+1f 52:54 @RECONNECT@")
		require.NoError(t, install())
		paths, _ := filepath.Glob(directory + "/*.xml")
		require.Equal(t, []string{directory + "/own.xml"}, paths)
		requireFile("own.xml", testTemplate)
	}

	require.NoError(t, os.RemoveAll(directory+"/undefined"))
	require.NoError(t, install(web))
	require.NoError(t, os.Remove(directory+"/templates/small.xml"))
	require.ErrorContains(t, install(web), "read the template of VM web")
	requireFile("web.xml", "<name>web</name> root+1f 52:54 @RECONNECT@")
	require.NoFileExists(t, directory+"/undefined/web.xml")

	web.Volumes = []string{"root+2e"} // The name was reused while this node was away.
	require.ErrorContains(t, install(web), "read the template of VM web")
	require.NoFileExists(t, directory+"/web.xml")
	requireFile("undefined/web.xml", "<name>web</name> root+1f 52:54 @RECONNECT@")
}

func FuzzRenderDefinition(f *testing.F) {
	directory := f.TempDir()
	require.NoError(f, os.Mkdir(directory+"/templates", 0o700))
	require.NoError(f, os.WriteFile(directory+"/templates/t", []byte("{{name}} {{volume0}} {{mac}}"), 0o600))
	f.Add("web", "root+1f", "mac=52:54")
	f.Fuzz(func(t *testing.T, name, volume, value string) {
		definition := admin.VMDefinition{Name: name, Template: "t", Volumes: []string{volume}, Values: []string{value}}
		if text, err := RenderDefinition(&config.Node{VMDirectory: directory}, definition); err == nil {
			require.Regexp(t, `^\w[\w.-]* \w[\w.+-]* \w[\w.:-]*$`, text)
		}
	})
}
