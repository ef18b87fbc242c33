package cli

import (
	"errors"
	"time"

	"github.com/saltmarsh/weir/internal/app/loadgen"
)

const (
	protocolKafka = "kafka"
	// defaultKafkaLinger is the default of Kafka 4's Java producer.
	defaultKafkaLinger = 5 * time.Millisecond
)

// selectKafkaTarget makes the run that settings describes use --servers as Kafka brokers. The caller closes the result.
func (o *globalOptions) selectKafkaTarget(
	settings *loadgen.Config, linger time.Duration, maxInFlight, bufferBytes int,
) (*loadgen.KafkaTarget, error) {
	if settings.IdempotencyKeys || settings.TailReaders > 0 || settings.ReadRate > 0 ||
		settings.GroupByLeader || len(settings.GroupByNodes) > 0 {
		return nil, errors.New("--protocol=kafka excludes --idempotency-keys, --tail-readers, --read-rate, " +
			"--group-by-leader and --group-by-nodes")
	}
	tlsConfig, token, err := o.credentials.load()
	if err != nil {
		return nil, err
	}
	target, err := loadgen.NewKafkaTarget(loadgen.KafkaOptions{
		Brokers: o.servers, Credentials: loadgen.Credentials{TLS: tlsConfig, Token: token},
		TopicPrefix: settings.LogPrefix, BufferBytes: bufferBytes, MaxInFlight: maxInFlight,
	})
	if err != nil {
		return nil, err
	}
	settings.Target = target
	settings.NewAppender = func() (loadgen.Appender, error) { return target.NewAppender(linger) }
	return target, nil
}
