/** @import { TestContext } from 'node:test' */
/** @import { Client } from './client.js' */
import { assertWithinLimit } from './stalls.js';

/** Promise 3. */
const MAX_REQUEST_DELAY_MS = 1000;

/**
 * Injects a fault, and asserts that each client sends a rejoin request within promise 3's limit.
 * @param {TestContext} context
 * @param {Client[]} clients
 * @param {() => unknown} injectFault
 */
export async function assertRejoinRequests(context, clients, injectFault) {
  // A rejoin that is in progress would repeat its request.
  for (const client of clients)
    await client.waitUntil(`${client.identity} is connected`, () =>
      client.page.evaluate(() => probe.room.state === 'connected'),
    );
  const startTime = Date.now();
  await injectFault();
  const faultTime = Date.now();
  for (const client of clients) {
    const requestTime = await client.waitUntil(`${client.identity} has sent a rejoin request`, () =>
      client.page.evaluate((start) => probe.rejoinTimes.find((time) => time >= start), startTime),
    );
    const description = `the rejoin request of ${client.identity}`;
    context.diagnostic(`${description} followed the fault by ${requestTime - faultTime} ms`);
    assertWithinLimit(description, faultTime, requestTime - faultTime, MAX_REQUEST_DELAY_MS);
  }
}
