/** @import { ServerErrorCode } from './protocol.js' */

/** @typedef {ServerErrorCode | 'unreachable' | 'unsupported' | 'disconnected' | 'negotiation-failed' | 'video-unavailable' | 'media-unreachable'} ErrorCode */

/** A refused or failed operation. `code` is the machine-readable cause. */
export class SteadycallError extends Error {
  /**
   * @param {ErrorCode} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.name = 'SteadycallError';
    this.code = code;
  }
}
