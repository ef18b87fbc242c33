package server

import (
	"bytes"
	"encoding/json"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// elementBytes is about the memory of one decoded list element, with what a handler derives from it.
	elementBytes = 256
	// smallElementCount is the number of elements that need no reservation, so that large requests cannot starve
	// others.
	smallElementCount = 16
)

// requestBudget bounds the memory that the unary requests in progress take beyond their encoded size.
type requestBudget struct {
	limitBytes int64
	free       *semaphore.Weighted
}

func newRequestBudget(limitBytes int64) *requestBudget {
	return &requestBudget{limitBytes: limitBytes, free: semaphore.NewWeighted(limitBytes)}
}

// reserve returns the bytes that the caller passes to release, or a BUSY error.
func (b *requestBudget) reserve(elementCount int) (sizeBytes int64, err error) {
	if elementCount <= smallElementCount {
		return 0, nil
	}
	// A request that is larger than the budget runs beside smaller ones only.
	sizeBytes = min(int64(elementCount)*elementBytes, b.limitBytes/4*3)
	isAcquired := b.free.TryAcquire(sizeBytes)
	if !isAcquired {
		return 0, newBusyError("the node has no memory free to decode a request of %d list elements", elementCount)
	}
	return sizeBytes, nil
}

func (b *requestBudget) release(sizeBytes int64) {
	if sizeBytes > 0 {
		b.free.Release(sizeBytes)
	}
}

// encodedRequest is a gRPC request that budgetCodec has received and not decoded.
type encodedRequest []byte

// decodeRequest decodes encoded into message once its elements are counted and reserved. The caller passes
// reservedBytes to release, also after an error.
func (b *requestBudget) decodeRequest(encoded encodedRequest, message proto.Message) (reservedBytes int64, err error) {
	counter := weirv1.GetElementCounter(message.ProtoReflect().Descriptor())
	elementCount, err := counter.Count(encoded)
	if err != nil {
		return 0, newMalformedRequestError(err)
	}
	if err := counter.CheckCount(elementCount); err != nil {
		return 0, err
	}
	reservedBytes, err = b.reserve(elementCount)
	if err != nil {
		return 0, err
	}
	if fast, isFast := message.(fastUnmarshaler); isFast {
		err = fast.UnmarshalVTUnsafe(encoded)
	} else {
		err = proto.Unmarshal(encoded, message)
	}
	if err != nil {
		return reservedBytes, newMalformedRequestError(err)
	}
	return reservedBytes, nil
}

func newMalformedRequestError(cause error) error {
	return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "malformed request: %v", cause)
}

// reserveForJSON is reserve for an HTTP request body. It fails with INVALID above weirv1.MaxRequestElements.
func (b *requestBudget) reserveForJSON(body []byte) (sizeBytes int64, err error) {
	// Every array element follows one of these bytes. Only a body that may be above the limit is parsed.
	elementCount := bytes.Count(body, []byte(",")) + bytes.Count(body, []byte("["))
	if elementCount > weirv1.MaxRequestElements {
		elementCount = countArrayElements(body)
	}
	if elementCount > weirv1.MaxRequestElements {
		return 0, weirv1.NewElementLimitError("the request body", weirv1.MaxRequestElements)
	}
	return b.reserve(elementCount)
}

// countArrayElements stops above weirv1.MaxRequestElements, and where no request can continue: at a syntax error,
// or at maxDepth.
func countArrayElements(body []byte) (elementCount int) {
	const maxDepth = 100
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var openDelimiters []json.Token
	for elementCount <= weirv1.MaxRequestElements && len(openDelimiters) < maxDepth {
		token, err := decoder.Token()
		if err != nil {
			break
		}
		innermost := len(openDelimiters) - 1
		if token == json.Delim(']') || token == json.Delim('}') {
			openDelimiters = openDelimiters[:innermost]
		} else if innermost >= 0 && openDelimiters[innermost] == json.Delim('[') {
			elementCount++
		}
		if token == json.Delim('[') || token == json.Delim('{') {
			openDelimiters = append(openDelimiters, token)
		}
	}
	return elementCount
}
