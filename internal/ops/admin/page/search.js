// The search for a person in all rooms.

import { Query } from './api.js';
import { createButton, createWarning, findElement, renderTable, setContent } from './dom.js';
import { openRoom } from './room.js';

/** Each search asks every node, so it waits for a pause in the typing. */
const DEBOUNCE_MS = 150;

/**
 * @typedef {{room: string, identity: string, name: string}} Match
 * @typedef {{matches: Match[], matchCount: number, complete: boolean, silentNodes: string[]}} SearchResult
 */

/** @type {Query<SearchResult>} */
const search = new Query('find', undefined, renderMatches);

export function bindSearch() {
  const input = findElement('#search');
  let timer = 0;
  input.oninput = () => {
    const text = input.value.trim();
    clearTimeout(timer);
    timer = setTimeout(() => search.setParameters(text ? { text } : undefined), DEBOUNCE_MS);
  };
}

function renderMatches() {
  const { matches = [], matchCount = 0, complete = true, silentNodes = [] } = search.reply ?? {};
  setContent(
    '#search-note',
    matchCount > matches.length ? `The first ${matches.length} of ${matchCount.toLocaleString()} matches. ` : '',
    complete ? '' : createWarning(`Any members of ${silentNodes.join(', ') || 'unknown nodes'} are missing.`),
  );
  if (!search.result) return setContent('#matches');
  const rows = matches.map(({ room, identity, name }) => [
    createButton(identity, `Open ${identity} in ${room}`, () => openRoom(room, identity)),
    name,
    room,
  ]);
  renderTable('#matches', ['Identity', 'Name', 'Room'], search.error ?? rows);
}
