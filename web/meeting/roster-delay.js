/** @import { Room, Source } from '../sdk/index.js' */
import { PENDING_SOURCE_MESSAGES, ROSTER_DELAY_MESSAGE } from './messages.js';

/** A shorter delay, as in a takeover or an election in the store, gets no notice. */
const NOTICE_DELAY_MS = 2000;

/**
 * Calls `render` with the text of a notice while the roster lags, and with the empty string afterwards.
 * @param {Room} room
 * @param {(message: string) => void} render
 */
export function watchRosterDelay(room, render) {
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;
  let isShown = false;
  const showNotice = () => {
    isShown = true;
    /** @param {Source} source */
    const describeSource = (source) =>
      room.localParticipant.publishing[source] ? PENDING_SOURCE_MESSAGES[source] : [];
    render([ROSTER_DELAY_MESSAGE, ...room.rosterStatus.pendingSources.flatMap(describeSource)].join(' '));
  };
  const update = () => {
    const { isMembershipConfirmed, isStoreAvailable, pendingSources } = room.rosterStatus;
    const isDelayed = !isMembershipConfirmed || !isStoreAvailable || pendingSources.length > 0;
    if (!isDelayed || room.state === 'disconnected') {
      clearTimeout(timer);
      [timer, isShown] = [undefined, false];
      render('');
    } else if (isShown) {
      showNotice();
    } else {
      timer ??= setTimeout(showNotice, NOTICE_DELAY_MS);
    }
  };
  room.on('rosterStatusChanged', update).on('disconnected', update);
  update();
}
