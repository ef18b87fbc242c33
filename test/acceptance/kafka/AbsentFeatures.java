import java.io.FileReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Prints the error with which Java's client reports each feature that weir lacks. */
public class AbsentFeatures {
    public static void main(String[] arguments) throws Exception {
        var properties = new Properties();
        properties.load(new FileReader(System.getenv("JAVA_PROPERTIES")));
        properties.putAll(Map.of("transactional.id", "ledger", "group.id", "ledger", "group.protocol", "consumer"));
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
        } catch (Exception exception) {
            System.out.println("transactions: " + exception);
        }
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("payments"));
            consumer.poll(Duration.ofMinutes(1));
        } catch (Exception exception) {
            System.out.println("group protocol: " + exception);
        }
        try (var admin = Admin.create(properties)) {
            var topic = new NewTopic("payments.changelog", 1, (short) 3).configs(Map.of("cleanup.policy", "compact"));
            admin.createTopics(List.of(topic)).all().get();
        } catch (Exception exception) {
            System.out.println("compaction: " + exception);
        }
    }
}
