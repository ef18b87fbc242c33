import java.io.FileReader;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Produces its arguments to TOPIC, prints as many records as a member of the group "ledger", and commits. */
public class Client {
    public static void main(String[] values) throws Exception {
        var topic = System.getenv("TOPIC");
        var properties = new Properties();
        properties.load(new FileReader(System.getenv("JAVA_PROPERTIES")));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            for (var value : values) {
                producer.send(new ProducerRecord<>(topic, value, value)).get();
            }
        }
        properties.put("group.id", "ledger");
        properties.put("auto.offset.reset", "earliest");
        properties.put("enable.auto.commit", "false");
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            for (var consumedCount = 0; consumedCount < values.length; ) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    System.out.println(record.value());
                    consumedCount++;
                }
            }
            consumer.commitSync();
        }
    }
}
