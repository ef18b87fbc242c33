package weirv1

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxRequestElements limits the elements of all repeated fields of a request together, at any depth. In an
	// AppendStreamRequest it applies to each append. An element of 2 encoded bytes can take over 100 once decoded.
	MaxRequestElements = 1 << 17
	// MaxRouteNames replaces MaxRequestElements for a GetRoutesRequest, whose response is far larger than itself.
	MaxRouteNames = 10_000
)

// ElementCounter counts the elements of the repeated fields in an encoded message, without decoding it.
type ElementCounter struct {
	name  protoreflect.Name
	limit int
	// fields is indexed by field number.
	fields []countedField
}

type countedField struct {
	isRepeated bool
	// isNumeric means that one occurrence of the field can hold many packed elements.
	isNumeric bool
	// nested is nil unless the field is a message with repeated fields.
	nested *ElementCounter
}

// elementCounters maps a protoreflect.MessageDescriptor to its *ElementCounter.
var elementCounters sync.Map

// GetElementCounter returns the counter for a message type, which must not contain itself.
func GetElementCounter(message protoreflect.MessageDescriptor) *ElementCounter {
	if cached, found := elementCounters.Load(message); found {
		return cached.(*ElementCounter)
	}
	counter := &ElementCounter{name: message.Name(), limit: MaxRequestElements}
	if message == (*GetRoutesRequest)(nil).ProtoReflect().Descriptor() {
		counter.limit = MaxRouteNames
	}
	for index := range message.Fields().Len() {
		counter.addField(message.Fields().Get(index))
	}
	elementCounters.Store(message, counter)
	return counter
}

func (c *ElementCounter) addField(field protoreflect.FieldDescriptor) {
	counted := countedField{isRepeated: field.Cardinality() == protoreflect.Repeated}
	switch field.Kind() {
	case protoreflect.MessageKind:
		if nested := GetElementCounter(field.Message()); len(nested.fields) > 0 {
			counted.nested = nested
		}
	case protoreflect.StringKind, protoreflect.BytesKind:
	default:
		counted.isNumeric = counted.isRepeated
	}
	if counted != (countedField{}) {
		c.fields = append(c.fields, make([]countedField, max(int(field.Number())+1-len(c.fields), 0))...)
		c.fields[field.Number()] = counted
	}
}

// Count returns the number of elements in encoded, or stops at some number above the limit. It fails only for
// malformed input.
func (c *ElementCounter) Count(encoded []byte) (elementCount int, err error) {
	for len(encoded) > 0 && elementCount <= c.limit {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		if int(number) < len(c.fields) {
			fieldCount, err := c.fields[number].count(wireType, encoded[:length])
			if err != nil {
				return 0, err
			}
			elementCount += fieldCount
		}
		encoded = encoded[length:]
	}
	return elementCount, nil
}

func (f countedField) count(wireType protowire.Type, field []byte) (elementCount int, err error) {
	if wireType == protowire.BytesType && f.isNumeric {
		return countVarints(getFieldValue(field)), nil
	}
	if wireType == protowire.BytesType && f.nested != nil {
		elementCount, err = f.nested.Count(getFieldValue(field))
	}
	if f.isRepeated {
		elementCount++
	}
	return elementCount, err
}

// countVarints is inexact for packed numbers of a fixed size, which do not grow when they are decoded.
func countVarints(packed []byte) (count int) {
	for _, value := range packed {
		if value < 0x80 {
			count++
		}
	}
	return count
}

// CheckCount returns an INVALID error if elementCount exceeds the limit of the message type.
func (c *ElementCounter) CheckCount(elementCount int) error {
	if elementCount <= c.limit {
		return nil
	}
	return NewElementLimitError(string(c.name), c.limit)
}

// NewElementLimitError returns the INVALID error for a request that has more than limit elements.
func NewElementLimitError(requestName string, limit int) error {
	return Errorf(ErrorCode_ERROR_CODE_INVALID,
		"%s has more than the limit of %d list elements, such as records, headers or names", requestName, limit)
}
