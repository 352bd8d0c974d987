// Payments through generated gRPC stubs. A payment is one append with an idempotency key, repeated until it has a result.

import { randomInt, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { credentials, loadPackageDefinition, type ServiceError, status } from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import type { ProtoGrpcType } from "./generated/log.js";
import type { AppendReply__Output as AppendReply } from "./generated/twinlog/v1/AppendReply.js";
import type { AppendRequest } from "./generated/twinlog/v1/AppendRequest.js";
import type { LogClient } from "./generated/twinlog/v1/Log.js";
import type { NewRecord } from "./generated/twinlog/v1/NewRecord.js";

const PAYMENT_TIMEOUT_MS = 10_000;
const [MIN_PAYMENT_LIMIT, MAX_PAYMENT_LIMIT] = [4, 128];
const SLOW_ATTEMPT_MS = 150;
const TRANSIENT_CODES = [status.UNAVAILABLE, status.DEADLINE_EXCEEDED, status.RESOURCE_EXHAUSTED];

const protoDirectory = fileURLToPath(new URL("../../../proto", import.meta.url));
const options = { includeDirs: [protoDirectory], longs: String, enums: String, defaults: true };
const api = (loadPackageDefinition(loadSync("twinlog/v1/log.proto", options)) as unknown as ProtoGrpcType).twinlog.v1;

/** Returns the error in the trailer. A failure without one comes from the transport. */
function decodeError(failure: ServiceError) {
  const [trailer] = failure.metadata?.get("twinlog-error-bin") ?? [];
  return Buffer.isBuffer(trailer) ? api.Error.deserialize(trailer) : undefined;
}

class PaymentClient {
  readonly #stubs = new Map<string, LogClient>();
  /** Selects the node for first attempts. A random start spreads the processes over the nodes. */
  #endpointIndex: number;
  #inProgressCount = 0;
  /** Without a limit on the payments in progress, the retries of an overload can take all of a node's CPU. */
  #limit = MAX_PAYMENT_LIMIT;

  constructor(private readonly endpoints: string[]) {
    this.#endpointIndex = randomInt(endpoints.length);
  }

  /** After any error but `FAILED_PRECONDITION`, an attempt may have applied the request: repeat it with the same key. */
  async appendPayment(request: AppendRequest): Promise<AppendReply> {
    if (!request.idempotencyKey?.length) throw new Error("idempotencyKey is empty, so each retry would pay again");
    if (this.#inProgressCount >= this.#limit) {
      throw new Error(`not applied: ${this.#inProgressCount} payments are in progress`);
    }
    this.#inProgressCount++;
    return this.#appendWithRetries(request).finally(() => this.#inProgressCount--);
  }

  async #appendWithRetries(request: AppendRequest): Promise<AppendReply> {
    const deadline = performance.now() + PAYMENT_TIMEOUT_MS;
    let hint = "";
    for (let attemptIndex = 0; ; attemptIndex++) {
      const endpointIndex = this.#endpointIndex;
      const address = hint || this.endpoints[endpointIndex];
      const startTime = performance.now();
      try {
        // The first timeout is short, because a node without power sends no error.
        return await this.#sendAttempt(address, request, 250 * 2 ** Math.min(attemptIndex, 3));
      } catch (thrown) {
        const failure = thrown as ServiceError;
        const error = decodeError(failure);
        if ((error && !TRANSIENT_CODES.includes(failure.code)) || performance.now() > deadline) throw failure;
        hint = error?.leaderAddress ?? "";
      } finally {
        const step = performance.now() - startTime < SLOW_ATTEMPT_MS ? 1 : -1;
        this.#limit = Math.min(Math.max(this.#limit + step, MIN_PAYMENT_LIMIT), MAX_PAYMENT_LIMIT);
      }
      if (!hint && address === this.endpoints[endpointIndex]) {
        this.#endpointIndex = (endpointIndex + 1) % this.endpoints.length;
      }
      await sleep(Math.random() * Math.min(10 * attemptIndex ** 2, 500));
    }
  }

  #sendAttempt(address: string, request: AppendRequest, timeoutMs: number): Promise<AppendReply> {
    const stub = this.#stubs.get(address) ?? new api.Log(address, credentials.createInsecure());
    this.#stubs.set(address, stub);
    return new Promise((resolve, reject) => {
      stub.append(request, { deadline: Date.now() + timeoutMs }, (error, reply) =>
        reply ? resolve(reply) : reject(error),
      );
    });
  }
}

function createTransfer(source: Buffer, destination: Buffer, amount: number): NewRecord[] {
  if (!Number.isSafeInteger(amount) || amount <= 0) throw new Error(`amount is ${amount}, expected a positive integer`);
  return [
    { key: source, add: { delta: -amount, minimum: 0 } },
    { key: destination, add: { delta: amount } },
  ];
}

async function runPayments(client: PaymentClient): Promise<void> {
  // An application takes each ID from its order, and stores it before the first attempt. This prefix separates runs.
  const prefix = randomUUID();
  const createKey = (name: string) => Buffer.from(`${prefix}/${name}`);
  const [alice, bob] = [createKey("alice"), createKey("bob")];
  const payments: [string, NewRecord[]][] = [
    ["deposit-1", [{ key: alice, add: { delta: 100 } }]],
    ["order-17", createTransfer(alice, bob, 30)],
    ["order-17", createTransfer(alice, bob, 30)],
    ["order-18", createTransfer(alice, bob, 500)],
  ];
  for (const [id, records] of payments) {
    try {
      const reply = await client.appendPayment({ group: 0, idempotencyKey: createKey(id), records });
      console.log(`${id}: new balances ${reply.balances.join(", ")}`);
    } catch (failure) {
      if (decodeError(failure as ServiceError)?.code !== "ERROR_CODE_OVERDRAFT") throw failure;
      console.log(`${id}: declined`);
    }
  }
}

const endpoints = process.env.TWINLOG_ENDPOINTS;
if (!endpoints) throw new Error("set TWINLOG_ENDPOINTS to HOST:PORT,... of any nodes");
await runPayments(new PaymentClient(endpoints.split(",")));
