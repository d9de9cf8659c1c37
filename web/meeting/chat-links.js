/** A candidate ends at white space, at a character that delimits URLs in text, or at East Asian punctuation. */
const CANDIDATE_PATTERN = /https?:\/\/[^\s<>"“”«»、。，！？；：「」『』【】（）]+/giu;
const SENTENCE_PUNCTUATION = /[.,;:!?'*‘’…،؟।\p{Cf}]/u;
/** @type {Record<string, string | undefined>} */
const OPENING_BRACKETS = { ')': '(', ']': '[', '}': '{' };
/** These make a URL read as that of another host: a reordering, and a user name, escape or invisible character in the authority. */
const MISLEADING_PATTERN = /\p{Bidi_Control}|^https?:\/\/+[^/?#]*[@\\%\p{C}\p{Default_Ignorable_Code_Point}]/iu;

/**
 * Removes the punctuation at the end of `candidate` that belongs to the sentence. A bracket that the URL opens stays.
 * @param {string} candidate
 */
function trimPunctuation(candidate) {
  /** @type {Record<string, number>} */
  const counts = {};
  for (const character of candidate) counts[character] = (counts[character] ?? 0) + 1;
  let length = candidate.length;
  for (; ; length--) {
    const last = candidate[length - 1];
    const opening = OPENING_BRACKETS[last];
    const isSurplus = opening ? counts[last]-- > (counts[opening] ?? 0) : SENTENCE_PUNCTUATION.test(last);
    if (!isSurplus) return candidate.slice(0, length);
  }
}

/**
 * Splits `text` into plain parts at the even indexes and links at the odd ones. A URL is a link as a whole or not at all.
 * @param {string} text
 */
export function splitLinks(text) {
  const parts = [];
  let offset = 0;
  for (const { 0: candidate, index } of text.matchAll(CANDIDATE_PATTERN)) {
    const url = trimPunctuation(candidate);
    if (MISLEADING_PATTERN.test(url) || !URL.canParse(url)) continue;
    parts.push(text.slice(offset, index), url);
    offset = index + url.length;
  }
  return [...parts, text.slice(offset)];
}
