// The status page. Each figure is from the server API's latest reply, or is marked as unknown.

import { refreshQueries, signIn, signOut } from './api.js';
import { bindRoomList } from './cluster.js';
import { findElement } from './dom.js';
import { bindRoomDialog } from './room.js';
import { bindSearch } from './search.js';

/** Each refresh reads every room's header from the store, and asks every node. */
const REFRESH_INTERVAL_MS = 5000;

function refreshIfVisible() {
  if (!document.hidden) refreshQueries();
}

findElement('#sign-in').onsubmit = (event) => {
  event.preventDefault();
  signIn(findElement('#token').value);
  findElement('#token').value = '';
};
findElement('#sign-out').onclick = () => signOut();
findElement('#refresh').onclick = refreshQueries;
bindSearch();
bindRoomList();
bindRoomDialog();
document.addEventListener('visibilitychange', refreshIfVisible);
setInterval(refreshIfVisible, REFRESH_INTERVAL_MS);
signIn(new URLSearchParams(location.hash.slice(1)).get('token') ?? undefined);
history.replaceState(null, '', location.pathname);
