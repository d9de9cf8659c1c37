// The administrator's actions.
import { createButton, createWarning, renderContent } from './dom.js';

/** @typedef {(operation: string, parameters: Record<string, string>) => Promise<Response>} PostOperation */

const DRAIN_OUTCOME =
  'started. The node reads "drained" once no call is left. A call stays until another node can take it.';

export class Actions {
  #post;
  #handleChange;

  /** @param {PostOperation} post @param {() => void} handleChange Called when an action has ended. */
  constructor(post, handleChange) {
    this.#post = post;
    this.#handleChange = handleChange;
  }

  /** @param {string} room @param {boolean} isLocked */
  listRoomButtons(room, isLocked) {
    return [
      isLocked
        ? this.#createButton('Unlock', `Let new members join ${room}`, 'unlock', { room })
        : this.#createButton('Lock', `Keep new members out of ${room}`, 'lock', { room }),
      this.#createButton('Mute all', `Mute everyone in ${room}`, 'mute-all', { room, sources: 'microphone' }),
      this.#createButton('End for all', `End the meeting in ${room}`, 'end', { room }),
    ];
  }

  /** @param {string} room @param {{identity: string, host?: boolean, waiting?: boolean}} member */
  listMemberButtons(room, { identity, host, waiting }) {
    const labels = { microphone: 'Mute', camera: 'Stop camera', screen: 'Stop share' };
    const hostRight = { room, identity, rights: 'host' };
    return [
      ...(waiting ? [this.#createButton('Admit', `Let ${identity} in`, 'admit', { room, identity })] : []),
      ...Object.entries(labels).map(([sources, label]) =>
        this.#createButton(label, `Turn off the ${sources} of ${identity}`, 'mute', { room, identity, sources }),
      ),
      host
        ? this.#createButton('Demote', `Take the host right from ${identity}`, 'demote', hostRight)
        : this.#createButton('Make host', `Make ${identity} a host`, 'promote', hostRight),
      this.#createButton('Remove', `Remove ${identity} from ${room} and revoke their tokens`, 'remove', {
        room,
        identity,
      }),
    ];
  }

  /** @param {{name: string, address: string}} node */
  createDrainButton({ name, address }) {
    return this.#createButton('Drain', `Move all calls off ${name}, until it restarts`, 'drain', { node: address });
  }

  /** @param {string} label @param {string} description @param {string} operation @param {Record<string, string>} parameters */
  #createButton(label, description, operation, parameters) {
    return createButton(label, [operation, parameters], async () => {
      if (!confirm(`${description}?`)) return;
      renderContent('#outcome span', [`${description}: in progress.`]);
      const problem = await this.#runOperation(operation, parameters);
      // The action may remove its own button, as a removal does, and an unconfirmed one must be repeatable.
      const outcome = problem
        ? [createWarning(`${description}: ${problem} `), this.#createButton(label, description, operation, parameters)]
        : [`${description}: ${operation === 'drain' ? DRAIN_OUTCOME : 'done.'}`];
      renderContent('#outcome span', outcome);
      this.#handleChange();
    });
  }

  /** Returns what keeps the operation from being confirmed, or the empty string.
   * @param {string} operation @param {Record<string, string>} parameters */
  async #runOperation(operation, parameters) {
    try {
      const response = await this.#post(operation, parameters);
      if (response.status === 200) return '';
      if (response.status === 202) return 'stored, but a lost node may not enforce it yet. Repeat it to check.';
      return `not confirmed: ${(await response.json()).message}.`;
    } catch {
      return 'the gateway has not answered, so it may or may not have taken effect.';
    }
  }
}
