// Publishes payments exactly once with the stock gRPC library. See ../README.md for the argument and
// environment variables.
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout } from "node:timers/promises";

import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

import type { ProtoGrpcType } from "./generated/log";
import type { AppendRequest } from "./generated/weir/v1/AppendRequest";
import type { AppendResponse__Output } from "./generated/weir/v1/AppendResponse";
import type { LogServiceClient } from "./generated/weir/v1/LogService";

const PUBLISH_TIMEOUT_MS = 2000;
// A frozen node never answers, so an attempt must leave time for others.
const ATTEMPT_TIMEOUT_MS = 500;
const RETRY_DELAY_MS = 20;
const PUBLISH_INTERVAL_MS = 10;
const RETRIABLE_CODES = [grpc.status.RESOURCE_EXHAUSTED, grpc.status.DEADLINE_EXCEEDED, grpc.status.UNAVAILABLE];

const { WEIR_SERVERS, WEIR_CA_CERT, WEIR_TOKEN } = process.env;

/** Returns one client for each server. Any node accepts an append and forwards it to the log's leader. */
function connectToServers(): LogServiceClient[] {
  const includeDirs = ["api", "tools/googleapis"].map((directory) => resolve(__dirname, "../../..", directory));
  // These options must match those of the "generate" script in package.json.
  const definition = loadSync("weir/v1/log.proto", { includeDirs, longs: String, enums: String, defaults: true, oneofs: true });
  const { LogService } = (grpc.loadPackageDefinition(definition) as unknown as ProtoGrpcType).weir.v1;
  const credentials = WEIR_CA_CERT ? grpc.credentials.createSsl(readFileSync(WEIR_CA_CERT)) : grpc.credentials.createInsecure();
  return (WEIR_SERVERS || "127.0.0.1:7400").split(",").map((address) => new LogService(address, credentials));
}

function sendAppend(client: LogServiceClient, request: AppendRequest, deadlineMs: number): Promise<AppendResponse__Output> {
  const metadata = new grpc.Metadata();
  if (WEIR_TOKEN) {
    metadata.set("authorization", `Bearer ${WEIR_TOKEN}`);
  }
  return new Promise((resolveResponse, reject) => {
    client.append(request, metadata, { deadline: deadlineMs }, (error, response) =>
      response ? resolveResponse(response) : reject(error),
    );
  });
}

/** The index of the server that answered last. Each payment starts there, and so avoids one that has failed. */
let preferredIndex = 0;

/** Tries the servers in rotation. The idempotency key makes a retry safe even if an earlier attempt was stored. */
async function publishPayment(clients: LogServiceClient[], log: string, orderId: string): Promise<AppendResponse__Output> {
  const records = [{ key: Buffer.from(orderId), value: Buffer.from(JSON.stringify({ amount: 1250 })) }];
  const deadlineMs = Date.now() + PUBLISH_TIMEOUT_MS;
  for (let index = preferredIndex; ; index = (index + 1) % clients.length) {
    try {
      const attemptDeadlineMs = Math.min(Date.now() + ATTEMPT_TIMEOUT_MS, deadlineMs);
      const response = await sendAppend(clients[index], { log, records, idempotencyKey: orderId }, attemptDeadlineMs);
      preferredIndex = index;
      return response;
    } catch (error) {
      if (!RETRIABLE_CODES.includes((error as grpc.ServiceError).code) || Date.now() > deadlineMs) {
        throw error;
      }
      await setTimeout(RETRY_DELAY_MS);
    }
  }
}

/** Publishes paymentCount payments at a steady rate, and fails if any misses its deadline. */
async function publishSeries(clients: LogServiceClient[], log: string, paymentCount: number): Promise<void> {
  const errors: Error[] = [];
  const publications: Promise<unknown>[] = [];
  for (let number = 0; number < paymentCount; number++) {
    publications.push(publishPayment(clients, log, `series-${number}`).catch((error: Error) => errors.push(error)));
    await setTimeout(PUBLISH_INTERVAL_MS);
  }
  await Promise.all(publications);
  if (errors.length > 0) {
    throw new Error(`${errors.length} of ${paymentCount} payments failed: ${errors[0].message}`);
  }
  console.log(`published ${paymentCount} payments`);
}

async function runExample(log: string | undefined, paymentCount: string | undefined): Promise<void> {
  if (!log || (paymentCount !== undefined && !/^\d+$/.test(paymentCount))) {
    throw new Error("usage: npm start LOG [PAYMENT_COUNT]");
  }
  const clients = connectToServers();
  try {
    if (paymentCount !== undefined) {
      return await publishSeries(clients, log, Number(paymentCount));
    }
    for (const orderId of ["typescript-1", "typescript-2", "typescript-1"]) {
      const { offset, duplicate } = await publishPayment(clients, log, orderId);
      console.log(`published ${orderId} offset=${offset} duplicate=${duplicate}`);
    }
  } finally {
    clients.forEach((client) => client.close());
  }
}

runExample(process.argv[2], process.argv[3]).catch((error: Error) => {
  console.error(error.message);
  process.exitCode = 1;
});
