# A portrait camera got too low a layer

**Found by** an independent tester (a model), with no fault. A 720x1280 camera in a 540x960 element arrived as 360x640.

**Cause.** The JavaScript SDK took every picture for 16:9, while the node compares a layer's shorter side.

**Fix.** Once an element has a picture, the SDK requests its displayed shorter side, if that is more. This also corrects 4:3 pictures.

**Cost.** Such tiles receive a higher layer, at its bitrate.

**Test.** `test/web/subscriber.test.js`.
