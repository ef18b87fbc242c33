package catalog

import (
	"math/rand"
	"reflect"
	"strconv"
)

// Generate implements quick.Generator, which cannot set the unexported field.
func (InternedString) Generate(random *rand.Rand, _ int) reflect.Value {
	return reflect.ValueOf(InternString(strconv.Itoa(random.Int())))
}

// Generate implements quick.Generator.
func (KafkaConfig) Generate(random *rand.Rand, _ int) reflect.Value {
	return reflect.ValueOf(NewKafkaConfig(map[string]string{"segment.ms": strconv.Itoa(random.Int())}))
}
