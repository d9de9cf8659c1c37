// The keyframe gate's worker, for a page that allows workers of its own origin and none from a blob.

import { gateKeyframes } from './keyframe-transform.js';

addEventListener('rtctransform', (event) => gateKeyframes(Reflect.get(event, 'transformer')));
postMessage('started');
