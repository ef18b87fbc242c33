// Produces its arguments to TOPIC, prints as many records as a member of the group "ledger", and commits.
import kafkajs from "kafkajs";

import { kafka } from "./connection.js";

const topic = process.env.TOPIC;
const values = process.argv.slice(2);

const producer = kafka.producer();
await producer.connect();
const compression = process.env.CODEC === "gzip" ? kafkajs.CompressionTypes.GZIP : kafkajs.CompressionTypes.None;
await producer.send({ topic, compression, messages: values.map((value) => ({ key: value, value })) });
await producer.disconnect();

const consumer = kafka.consumer({ groupId: "ledger", maxWaitTimeInMs: 200 });
await consumer.connect();
await consumer.subscribe({ topic, fromBeginning: true });
let consumedCount = 0;
await new Promise((resolve, reject) => {
  const eachMessage = async ({ message }) => {
    console.log(message.value.toString());
    consumedCount++;
    if (consumedCount === values.length) resolve();
  };
  consumer.run({ eachMessage }).catch(reject);
});
await consumer.disconnect();
