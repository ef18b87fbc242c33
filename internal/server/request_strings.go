package server

import (
	"cmp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxStringBytes exceeds every valid name, prefix, address and page token. Errors and the audit log quote such strings,
// which takes many times their size.
const maxStringBytes = 1 << 10

// checkRequestStrings returns an INVALID error if a unary request of the public API has a string above maxStringBytes.
func checkRequestStrings(request any) error {
	switch typed := request.(type) {
	case *weirv1.AppendRequest:
		// Header keys are data, which no error quotes.
		return checkStringSize("log", typed.Log)
	case *weirv1.SetCursorRequest:
		// No error quotes the metadata, which has a limit of its own.
		return cmp.Or(checkStringSize("log", typed.Log), checkStringSize("name", typed.Name))
	case *weirv1.GetRoutesRequest:
		return nil // Its handler refuses each name by itself.
	case proto.Message:
		if message := typed.ProtoReflect(); message.Descriptor().ParentFile().Package() == "weir.v1" {
			return checkMessageStrings(message)
		}
	}
	return nil
}

func checkMessageStrings(message protoreflect.Message) error {
	for field, value := range message.Range {
		if !field.IsList() {
			if err := checkValueStrings(field, value); err != nil {
				return err
			}
			continue
		}
		for index := range value.List().Len() {
			if err := checkValueStrings(field, value.List().Get(index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkValueStrings(field protoreflect.FieldDescriptor, value protoreflect.Value) error {
	switch {
	case field.Kind() == protoreflect.StringKind:
		return checkStringSize(field.Name(), value.String())
	case field.Kind() == protoreflect.MessageKind && !field.IsMap():
		return checkMessageStrings(value.Message())
	default:
		return nil
	}
}

func checkStringSize(field protoreflect.Name, value string) error {
	if len(value) <= maxStringBytes {
		return nil
	}
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "%s=%.32q... has %d bytes, which is too long for a name",
		field, value, len(value))
}
