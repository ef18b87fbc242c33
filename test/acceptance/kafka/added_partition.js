// Adds partition 2 to "payments" after a producer has cached its metadata, and prints the outcome of a send to it.
import { kafka } from "./connection.js";

const topic = "payments";
const producer = kafka.producer();
const sendRecord = (partition) => producer.send({ topic, messages: [{ partition, value: "payment" }] });
await producer.connect();
await sendRecord(0);

const admin = kafka.admin();
await admin.connect();
await admin.createPartitions({ topicPartitions: [{ topic, count: 3 }], timeout: 30000 });
await admin.disconnect();

console.log(await sendRecord(2).then(() => "resolved", () => "rejected"));
await producer.disconnect();
