// Removes the members that are tagged @internal from the generated declarations. tsc does that only for TypeScript.
import { readdirSync, readFileSync, writeFileSync } from 'node:fs';

/** A member's comment with the tag, and its declaration up to the first semicolon that is not more deeply indented. */
const INTERNAL_MEMBER_PATTERN = /^ {4}\/\*\*(?:(?!\*\/)[^])*@internal[^]*?\*\/\n(?:.*\n)*? {4}\S.*;\n/gm;

for (const name of readdirSync('types')) {
  const path = `types/${name}`;
  writeFileSync(path, readFileSync(path, 'utf8').replace(INTERNAL_MEMBER_PATTERN, ''));
}
