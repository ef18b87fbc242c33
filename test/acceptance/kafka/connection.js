// The KafkaJS client for BROKERS, with SASL_SSL.
import { readFileSync } from "node:fs";
import kafkajs from "kafkajs";

export const kafka = new kafkajs.Kafka({
  brokers: process.env.BROKERS.split(","),
  ssl: { ca: [readFileSync(process.env.WEIR_CA_CERT)] },
  sasl: { mechanism: "plain", username: "token", password: process.env.WEIR_TOKEN },
  logLevel: kafkajs.logLevel.ERROR,
});
