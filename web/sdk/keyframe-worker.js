// The keyframe gate's worker, for a page that allows workers of its own origin and none from a blob.
// A gateway of another release may serve it, so an incompatible change of its messages needs a new file name.

import { gateKeyframes } from './keyframe-transform.js';

addEventListener('rtctransform', (event) => gateKeyframes(Reflect.get(event, 'transformer')));
postMessage('started');
