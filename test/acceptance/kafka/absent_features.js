// Prints the error with which KafkaJS reports each feature that weir lacks. It has only the classic group protocol.
import { kafka } from "./connection.js";

const producer = kafka.producer({ transactionalId: "ledger" });
await producer.connect();
await producer.transaction().catch((error) => console.log(`transactions: retriable=${error.retriable} ${error.type}`));
await producer.disconnect();

const admin = kafka.admin();
await admin
  .createTopics({ topics: [{ topic: "payments.changelog", configEntries: [{ name: "cleanup.policy", value: "compact" }] }] })
  .catch((error) => console.log(`compaction: ${error.errors[0].type}`));
await admin.disconnect();
