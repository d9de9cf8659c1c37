// A reporter for `node --test` that repeats each failure at the end of the output, which a truncated log keeps.

/** @param {AsyncIterable<import('node:test/reporters').TestEvent>} events */
export default async function* reportFailures(events) {
  const failures = [];
  for await (const event of events) {
    if (event.type !== 'test:fail' || event.data.todo) continue;
    const { name, details } = event.data;
    if (Reflect.get(details.error, 'failureType') === 'subtestsFailed') continue;
    const { cause } = details.error;
    failures.push(`FAILED: ${name}\n${cause?.stack ?? details.error.message}`);
  }
  for (const failure of failures) yield `${failure.replace(/^/gm, '# ')}\n`;
}
