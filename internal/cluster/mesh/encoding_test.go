package mesh

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// fillValue gives value every pointer, slice and map that its type allows, with scalars of magnitude (0 or 1).
func fillValue(t *testing.T, value reflect.Value, magnitude int) {
	switch target := value.Addr().Interface().(type) {
	case *netip.AddrPort:
		*target = netip.MustParseAddrPort("192.0.2.1:7890")
		return
	case *netip.Addr:
		*target = netip.MustParseAddr("192.0.2.1")
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(t, value.Elem(), magnitude)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if !field.IsExported() {
				t.Fatalf("gob drops the unexported field %s.%s", value.Type(), field.Name)
			}
			fillValue(t, fieldValue, magnitude)
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		}
		for index := range value.Len() {
			fillValue(t, value.Index(index), magnitude)
		}
	case reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(t, key, magnitude)
		fillValue(t, element, magnitude)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case reflect.Bool:
		value.SetBool(magnitude > 0)
	case reflect.String:
		value.SetString("x"[:magnitude])
	default:
		value.Set(reflect.ValueOf(magnitude).Convert(value.Type()))
	}
}

// The simulator passes envelopes by pointer, so only this test notices a field that gob cannot carry.
func TestEveryEnvelopeFieldSurvivesEncoding(t *testing.T) {
	tlsConfig := newClusterTLS(t)
	sender, receiver := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	for magnitude := range 2 {
		expected := &wire.Envelope{}
		fillValue(t, reflect.ValueOf(expected).Elem(), magnitude)
		sender.send(receiver.address, expected)
		actual := receiver.receive(sender.address)
		for field, value := range reflect.ValueOf(expected).Elem().Fields() {
			if !reflect.DeepEqual(value.Interface(), reflect.ValueOf(actual).Elem().FieldByName(field.Name).Interface()) {
				t.Errorf("Envelope.%s with scalars of magnitude %d has changed in transit", field.Name, magnitude)
			}
		}
	}
}
