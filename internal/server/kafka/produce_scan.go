package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// maxTopicNameBytes is Kafka's limit.
const maxTopicNameBytes = 249

// countProducedPartitions checks the body of an empty request before kmsg decodes it, and allocates nothing. kmsg
// allocates each list at its declared length, which is too much for a request of this size.
func countProducedPartitions(body []byte, request *kmsg.ProduceRequest) (int, error) {
	scanner := fieldScanner{Reader: kbin.Reader{Src: body}, isFlexible: request.IsFlexible()}
	if request.Version >= minProduceVersion {
		scanner.skipString() // The transactional ID.
	}
	scanner.Int16() // The acks.
	scanner.Int32() // The timeout.
	totalCount := 0
	for range scanner.readLength() {
		nameBytes := scanner.skipString()
		partitionCount := scanner.readLength()
		if partitionCount == 0 || nameBytes > maxTopicNameBytes {
			return 0, errors.New("a topic of a Produce request is truncated, has no partition or has too long a name")
		}
		totalCount += partitionCount
		if totalCount > weirv1.MaxRequestElements {
			return 0, weirv1.NewElementLimitError("a Produce request", weirv1.MaxRequestElements)
		}
		for range partitionCount {
			scanner.Int32() // The index.
			scanner.Span(scanner.readLength())
			scanner.skipTags()
		}
		scanner.skipTags()
	}
	scanner.skipTags()
	if scanner.tagCount > totalCount+1 {
		return 0, errors.New("a Produce request has more unknown tagged fields than partitions")
	}
	return totalCount, scanner.Complete()
}

// fieldScanner reads the fields whose encoding differs in flexible versions.
type fieldScanner struct {
	kbin.Reader
	isFlexible bool
	tagCount   int
}

// readLength reads the length of a list or of bytes. Null has length 0.
func (s *fieldScanner) readLength() int {
	if s.isFlexible {
		return max(int(s.Uvarint())-1, 0)
	}
	return max(int(s.Int32()), 0)
}

func (s *fieldScanner) skipString() (sizeBytes int) {
	if s.isFlexible {
		return len(s.Span(s.readLength()))
	}
	return len(s.Span(max(int(s.Int16()), 0)))
}

func (s *fieldScanner) skipTags() {
	if !s.isFlexible {
		return
	}
	for count := s.Uvarint(); count > 0 && s.Ok(); count-- {
		s.Uvarint()
		s.Span(int(s.Uvarint()))
		s.tagCount++
	}
}
