import java.io.FileReader;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.EmitStrategy;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.WindowStore;

/**
 * Backfills 600 events of yesterday, one per second, into payments.events, and counts them per minute with Kafka Streams.
 * Streams restarts before the last window closes. Prints each final result in payments.windows as MINUTE=COUNT.
 * The argument is an empty directory for the state.
 */
public class StreamsWindows {
    static final String INPUT_TOPIC = "payments.events";
    static final TopicPartition OUTPUT = new TopicPartition("payments.windows", 0);
    static final long START_MS = Instant.now().minus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.HOURS).toEpochMilli();

    public static void main(String[] arguments) throws Exception {
        var properties = new Properties();
        properties.load(new FileReader(System.getenv("JAVA_PROPERTIES")));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
                var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(OUTPUT));
            consumer.seekToBeginning(List.of(OUTPUT));
            for (var second = 0; second < 600; second++) {
                producer.send(new ProducerRecord<>(INPUT_TOPIC, 0, START_MS + 1000L * second, "account", "event"));
            }
            producer.flush();
            runUntilWindow(properties, arguments[0], consumer, 8);
            producer.send(new ProducerRecord<>(INPUT_TOPIC, 0, START_MS + 600_000, "account", "closes the last window")).get();
            runUntilWindow(properties, arguments[0], consumer, 9);
        }
    }

    /** Runs Streams until it has emitted lastMinute, or for 40 s, and prints all that it has emitted. */
    static void runUntilWindow(Properties connection, String stateDirectory, KafkaConsumer<String, String> consumer, int lastMinute) {
        try (var streams = createStreams(connection, stateDirectory)) {
            streams.start();
            var deadline = Instant.now().plusSeconds(40);
            while (printResults(consumer) < lastMinute && Instant.now().isBefore(deadline)) {}
        }
        while (consumer.position(OUTPUT) < consumer.endOffsets(List.of(OUTPUT)).get(OUTPUT)) {
            printResults(consumer);
        }
    }

    /** Returns the last minute that it has printed, or -1. */
    static long printResults(KafkaConsumer<String, String> consumer) {
        var minute = -1L;
        for (var record : consumer.poll(Duration.ofMillis(100))) {
            System.out.println(record.key() + "=" + record.value());
            minute = Long.parseLong(record.key());
        }
        return minute;
    }

    static KafkaStreams createStreams(Properties connection, String stateDirectory) {
        var builder = new StreamsBuilder();
        builder.<String, String>stream(INPUT_TOPIC)
                .groupByKey()
                .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofMinutes(1)))
                .emitStrategy(EmitStrategy.onWindowClose())
                .count(Materialized.<String, Long, WindowStore<Bytes, byte[]>>as("counts").withRetention(Duration.ofHours(1)))
                .toStream()
                .map((key, count) -> KeyValue.pair(Long.toString((key.window().start() - START_MS) / 60_000), count.toString()))
                .to(OUTPUT.topic());
        var properties = new Properties();
        properties.putAll(connection);
        properties.put("application.id", "payments.counter");
        properties.put("state.dir", stateDirectory);
        properties.put("default.key.serde", Serdes.StringSerde.class);
        properties.put("default.value.serde", Serdes.StringSerde.class);
        properties.put("topic.cleanup.policy", "delete"); // weir has no compaction.
        properties.put("group.instance.id", "counter"); // The restart waits for no session timeout.
        // By default, a burst that takes under a second emits its windows only at a later record.
        properties.put("__emit.interval.ms.kstreams.windowed.aggregation__", "0");
        return new KafkaStreams(builder.build(), properties);
    }
}
