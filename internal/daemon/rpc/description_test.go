package rpc

import (
	"cmp"
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

var updatesDescription = flag.Bool("update", false, "rewrite docs/reference/openapi.yaml")

const descriptionHeader = `# Generated from admin.Service by: go test ./internal/daemon/rpc -run Description -update
openapi: 3.1.0
info:
  title: twindisk control API
  version: "1"
  description: >-
    See docs/guide/api.md. x-role is the least role that may call a method. A field that a request omits has its zero
    value, and an unknown one is refused. Results may gain fields. A request has at most 64 KiB, and must arrive within 5 s.
servers:
  - url: https://{node}.{pair}.pair.twindisk.internal:7423
    variables: {node: {default: a, enum: [a, b]}, pair: {default: pair0}}
security: [certificate: []]
`

type object = map[string]any

// describer derives schemas from Go types, and their texts from the comments of package admin.
type describer struct {
	// comments has the key TYPE for a type, and TYPE.FIELD for a field.
	comments map[string]string
	// constants has the values of each string type, and wireNames the name in JSON of each constant and method.
	constants map[string][]string
	wireNames map[string]string
	schemas   object
}

func newDescriber(t *testing.T) *describer {
	d := &describer{comments: map[string]string{}, constants: map[string][]string{}, wireNames: map[string]string{}, schemas: object{}}
	paths, err := filepath.Glob("../../control/admin/*.go")
	require.NoError(t, err)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if general, isGeneral := declaration.(*ast.GenDecl); isGeneral {
				d.addDeclaration(general)
			}
		}
	}
	for field := range reflect.TypeFor[admin.Service]().Fields() {
		d.wireNames[field.Name] = field.Tag.Get("method")
	}
	return d
}

func (d *describer) addDeclaration(declaration *ast.GenDecl) {
	for _, spec := range declaration.Specs {
		switch spec := spec.(type) {
		case *ast.TypeSpec:
			d.comments[spec.Name.Name] = declaration.Doc.Text()
			if structure, isStruct := spec.Type.(*ast.StructType); isStruct {
				for _, field := range structure.Fields.List {
					for _, name := range field.Names {
						d.comments[spec.Name.Name+"."+name.Name] = field.Doc.Text()
					}
				}
			}
		case *ast.ValueSpec:
			if typeName, isNamed := spec.Type.(*ast.Ident); isNamed && declaration.Tok == token.CONST && len(spec.Values) == 1 {
				if literal, isLiteral := spec.Values[0].(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
					value, _ := strconv.Unquote(literal.Value)
					d.constants[typeName.Name], d.wireNames[spec.Names[0].Name] = append(d.constants[typeName.Name], value), cmp.Or(value, `""`)
					d.comments[typeName.Name] += spec.Doc.Text()
				}
			}
		}
	}
}

// addText gives target the comment at key, with the JSON names of constants, methods and the fields of owner.
func (d *describer) addText(target object, key string, owner reflect.Type) object {
	text := regexp.MustCompile(`(Service\.)?\b[A-Z]\w+`).ReplaceAllStringFunc(strings.Join(strings.Fields(d.comments[key]), " "), func(word string) string {
		name := d.wireNames[strings.TrimPrefix(word, "Service.")]
		if owner.Kind() == reflect.Struct {
			if field, exists := owner.FieldByName(word); exists {
				name, _, _ = strings.Cut(field.Tag.Get("json"), ",")
			}
		}
		if name == "" {
			return word
		}
		return "`" + name + "`"
	})
	if text != "" {
		target["description"] = text
	}
	return target
}

// describeType refers to named types. A request's structs are inline instead, since none of their fields is required.
func (d *describer) describeType(described reflect.Type, isRequest bool) object {
	switch kind := described.Kind(); {
	case described == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case described == reflect.TypeFor[time.Duration]():
		return object{"type": "integer", "format": "nanoseconds"}
	case described == reflect.TypeFor[block.NodeID]():
		return object{"type": "string", "enum": []string{"a", "b"}}
	case kind == reflect.Pointer:
		return object{"oneOf": []any{d.describeType(described.Elem(), isRequest), object{"type": "null"}}}
	case kind == reflect.Array:
		return object{"type": "array", "maxItems": described.Len(), "items": d.describeType(described.Elem(), isRequest)}
	case kind == reflect.Slice:
		return object{"type": []string{"array", "null"}, "items": d.describeType(described.Elem(), isRequest)}
	case kind == reflect.Map:
		return object{"type": []string{"object", "null"}, "additionalProperties": d.describeType(described.Elem(), isRequest)}
	case kind == reflect.Struct && (isRequest || described.Name() == ""):
		return d.describeStruct(described, isRequest)
	case kind == reflect.Struct:
		return d.addSchema(described, d.describeStruct(described, false))
	case d.constants[described.Name()] != nil:
		return d.addSchema(described, object{"type": "string", "enum": d.constants[described.Name()]})
	case kind == reflect.String:
		return object{"type": "string"}
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind == reflect.Float64:
		return object{"type": "number"}
	}
	return object{"type": "integer", "format": "int64"}
}

func (d *describer) addSchema(described reflect.Type, schema object) (reference object) {
	d.schemas[described.Name()] = d.addText(schema, described.Name(), described)
	return object{"$ref": "#/components/schemas/" + described.Name()}
}

func (d *describer) describeStruct(described reflect.Type, isRequest bool) object {
	properties := object{}
	var required []string
	for _, field := range reflect.VisibleFields(described) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "" || name == "-" {
			continue
		}
		schema, owner := d.describeType(field.Type, isRequest), described
		if strings.Contains(options, "string") {
			schema = object{"type": "string"}
		}
		if len(field.Index) > 1 {
			owner = described.FieldByIndex(field.Index[:len(field.Index)-1]).Type
		}
		if properties[name] = d.addText(schema, owner.Name()+"."+field.Name, described); !strings.Contains(options, "omit") {
			required = append(required, name)
		}
	}
	schema := object{"type": "object", "properties": properties}
	if isRequest {
		schema["additionalProperties"] = false
	} else if required != nil {
		schema["required"] = required
	}
	return schema
}

func describeBody(target, schema object) object {
	target["content"] = object{"application/json": object{"schema": schema}}
	return target
}

func describeResponse(text string, properties object) object {
	properties["done"] = object{"type": "boolean"}
	return describeBody(object{"description": text}, object{"type": "object", "required": slices.Sorted(maps.Keys(properties)), "properties": properties})
}

func (d *describer) describeService() object {
	paths, serviceType := object{}, reflect.TypeFor[admin.Service]()
	for index, m := range listMethods(new(admin.Service)) {
		resultType, goName := reflect.TypeFor[struct{}](), serviceType.Field(index).Name
		if m.function.Type().NumOut() == 2 {
			resultType = m.function.Type().Out(0)
		}
		paths[pathPrefix+m.name] = object{"post": d.addText(object{
			"operationId": goName, "x-role": m.role,
			"requestBody": describeBody(object{"required": true}, d.describeType(m.argumentType, true)),
			"responses": object{
				"200":     describeResponse("Success.", object{"result": d.describeType(resultType, false)}),
				"default": object{"$ref": "#/components/responses/Error"},
			},
		}, "Service."+goName, m.argumentType)}
	}
	failure := describeResponse("An error.", object{"error": object{"type": "string"}, "code": d.describeType(reflect.TypeFor[admin.ErrorCode](), false)})
	statuses := maps.Clone(httpStatuses)
	delete(statuses, "")
	failure["x-statuses"] = statuses
	return object{"paths": paths, "components": object{
		"schemas": d.schemas, "responses": object{"Error": failure}, "securitySchemes": object{"certificate": object{"type": "mutualTLS"}},
	}}
}

// compact writes each list, each property and each response of a method on one line.
func compact(node *yaml.Node) {
	for index, child := range node.Content {
		if child.Kind == yaml.SequenceNode {
			child.Style = yaml.FlowStyle
		}
		if index%2 == 1 && (node.Content[index-1].Value == "properties" || child.Kind == yaml.MappingNode && len(child.Content) > 0 && child.Content[0].Value == "200") {
			for _, element := range child.Content {
				if element.Kind == yaml.MappingNode {
					element.Style = yaml.FlowStyle
				}
			}
		}
		compact(child)
	}
}

// test/api holds the same file against a real node.
func TestDescriptionIsCurrent(t *testing.T) {
	const path = "../../../docs/reference/openapi.yaml"
	d := newDescriber(t)
	var document yaml.Node
	require.NoError(t, document.Encode(d.describeService()))
	compact(&document)
	var expected strings.Builder
	expected.WriteString(descriptionHeader)
	encoder := yaml.NewEncoder(&expected)
	encoder.SetIndent(2)
	require.NoError(t, encoder.Encode(&document))
	if *updatesDescription {
		require.NoError(t, os.WriteFile(path, []byte(expected.String()), 0o600))
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected.String(), string(actual), "run `go test ./internal/daemon/rpc -run Description -update`")
	for _, code := range d.constants["ErrorCode"] {
		require.Contains(t, httpStatuses, admin.ErrorCode(code))
	}
}
