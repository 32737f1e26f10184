package rpc

import (
	"context"
	"fmt"
	"reflect"
	"strings"

	"twindisk/internal/control/admin"
	"twindisk/internal/platform/pki"
)

type progressFunc = func(admin.Progress)

// method is one field of an admin.Service. It converts between that function's parameters and a request's argument.
type method struct {
	name       string
	isReadOnly bool
	// role is the least one that may call the method over TLS.
	role     pki.Role
	function reflect.Value
	// argumentType has a field for each parameter if isStruct, and otherwise is the type of the only one.
	argumentType reflect.Type
	isStruct     bool
}

func listMethods(service *admin.Service) (methods []method) {
	for field, function := range reflect.ValueOf(service).Elem().Fields() {
		var fields []reflect.StructField
		for index, name := range strings.Fields(field.Tag.Get("arguments")) {
			fields = append(fields, reflect.StructField{
				Name: fmt.Sprint("P", index), Type: field.Type.In(1 + index),
				Tag: reflect.StructTag(`json:"` + name + `"`),
			})
		}
		m := method{
			name: field.Tag.Get("method"), isReadOnly: field.Tag.Get("access") == "read", function: function,
			argumentType: reflect.StructOf(fields), isStruct: true,
		}
		if m.role = pki.OperatorRole; m.isReadOnly {
			m.role = pki.ReadOnlyRole
		} else if field.Tag.Get("role") == string(pki.ProvisioningRole) {
			m.role = pki.ProvisioningRole
		}
		if len(fields) == 0 && field.Type.NumIn() > 1 {
			m.argumentType, m.isStruct = field.Type.In(1), false
		}
		methods = append(methods, m)
	}
	return methods
}

// listParameters returns the parts of argument that are the function's parameters after its context.
func (m method) listParameters(argument reflect.Value) (parameters []reflect.Value) {
	if !m.isStruct {
		return []reflect.Value{argument}
	}
	for _, parameter := range argument.Fields() {
		parameters = append(parameters, parameter)
	}
	return parameters
}

// invoke calls the function. The result of one that returns only an error is an empty struct.
func (m method) invoke(ctx context.Context, argument reflect.Value, progress progressFunc) (result any, err error) {
	inputs := append([]reflect.Value{reflect.ValueOf(ctx)}, m.listParameters(argument)...)
	if len(inputs) < m.function.Type().NumIn() {
		inputs = append(inputs, reflect.ValueOf(progress))
	}
	outputs := m.function.Call(inputs)
	err, _ = outputs[len(outputs)-1].Interface().(error)
	if len(outputs) == 1 {
		return struct{}{}, err
	}
	return outputs[0].Interface(), err
}

// implement sets the function to one that runs call, which stores the result through a pointer.
func (m method) implement(
	call func(ctx context.Context, m method, argument any, progress progressFunc, result any) error,
) {
	signature := m.function.Type()
	m.function.Set(reflect.MakeFunc(signature, func(inputs []reflect.Value) []reflect.Value {
		argument := reflect.New(m.argumentType).Elem()
		for index, parameter := range m.listParameters(argument) {
			parameter.Set(inputs[1+index])
		}
		progress, _ := inputs[len(inputs)-1].Interface().(progressFunc)
		result := reflect.ValueOf(new(any))
		if signature.NumOut() == 2 {
			result = reflect.New(signature.Out(0))
		}
		err := call(inputs[0].Interface().(context.Context), m, argument.Interface(), progress, result.Interface())
		return []reflect.Value{result.Elem(), reflect.ValueOf(&err).Elem()}[2-signature.NumOut():]
	}))
}
