// A setting, a policy or an extension can remove RTCPeerConnection, make it throw, or replace it with a stub.
import { SteadycallError } from './errors.js';

/** @param {unknown} cause */
const createUnsupportedError = (cause) =>
  new SteadycallError('unsupported', `WebRTC is turned off or missing in this browser (${cause})`);

export function checkWebRtcSupport() {
  if (typeof RTCPeerConnection !== 'function') throw createUnsupportedError('there is no RTCPeerConnection');
}

/** @param {RTCConfiguration} configuration */
export function createPeerConnection(configuration) {
  try {
    const connection = new RTCPeerConnection(configuration);
    if (!connection.setRemoteDescription) throw new TypeError('RTCPeerConnection is a stub');
    return connection;
  } catch (error) {
    throw createUnsupportedError(error);
  }
}
